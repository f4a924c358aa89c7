#!/usr/bin/env python3
"""Plays the scripts that show the known issues, on a build of this checkout. Each is expected to fail.

A script exits with 1 if its bug shows, 0 if the behaviour is right, and 2 if it could not run. Some bugs are races,
and some scripts need a quiet machine, so the last two are reported and do not fail the run.
With STRICT=1 in the environment, the run fails unless every script passes.
It needs Linux, Go, openssl, strace, HAProxy, nftables and Python's cryptography. A script names what else it needs.
"""

import argparse
import contextlib
import csv
import os
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
LIMIT_S = 600
SHOWS, PASSES, NO_RUN = "fails as expected", "PASSES", "COULD NOT RUN"

# The list's scripts, each with "quick", "alone" or "". Those that are alone are played last, one at a time.
LISTED = {row[1]: row[2] for row in csv.reader((HERE / "list.csv").read_text().splitlines()) if row[:1] == ["script"]}


def namespace() -> list[str] | None:
    """Returns the command that gives its arguments a network of their own, if this machine allows one."""
    flags = "-n" if os.geteuid() == 0 else "-Urn"
    command = ["unshare", flags, "sh", "-c", 'ip link set lo up && exec "$@"', "-"]
    try:
        subprocess.run([*command, "true"], check=True)
    except (OSError, subprocess.CalledProcessError):
        return None
    return command


def build(work: Path) -> dict[str, str]:
    """Builds the program, and returns the scripts' environment."""
    program = work / "keelstone"
    subprocess.run(["go", "build", "-o", program, "./cmd/keelstone"], cwd=ROOT, check=True)
    return {
        **os.environ,
        "KEELSTONE": str(program),
        "BASE_PORT": "20000",
        "PYTHONDONTWRITEBYTECODE": "1",
    }


def play(script: Path, within: list[str], env: dict[str, str], logs: Path) -> str:
    """Plays one script, prints how it ended, and returns the verdict."""
    log, began = logs / f"{script.stem}.log", time.monotonic()
    with tempfile.TemporaryDirectory(prefix="ks-", ignore_cleanup_errors=True) as folder, log.open("w") as out:
        os.chmod(folder, 0o755)  # some scripts run nodes as another user
        process = subprocess.Popen(
            [*within, sys.executable, script],
            env={**env, "TMPDIR": folder},
            cwd=ROOT,
            stdin=subprocess.DEVNULL,
            stdout=out,
            stderr=out,
            start_new_session=True,
        )
        for seconds, sign in (LIMIT_S, signal.SIGTERM), (30, signal.SIGKILL):
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(seconds)
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, sign)
        code = process.wait()
    lines = log.read_text(errors="replace").strip().splitlines() or [""]
    # A script that crashes exits with 1 too, but does not say "BUG".
    bugs = [line for line in lines if line.startswith("BUG")]
    verdict = SHOWS if code == 1 and bugs else PASSES if code == 0 else NO_RUN
    reason = bugs[-1] if verdict == SHOWS else lines[-1]
    print(f"{verdict:17} {time.monotonic() - began:3.0f} s  {script.stem}: {reason[:200]}", flush=True)
    return verdict


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("words", nargs="*", help="play only the scripts whose name holds one of these")
    parser.add_argument("--quick", action="store_true", help="play only the quick and reliable ones")
    parser.add_argument("--control", action="store_true", help="leave each trigger out, so that each should pass")
    parser.add_argument("-j", type=int, default=3, help="scripts at once (default: 3)")
    args = parser.parse_args()
    scripts = [
        HERE / f"{name}.py"
        for name, detail in LISTED.items()
        if any(word in name for word in args.words or [""]) and (detail == "quick" or not args.quick)
    ]
    if not scripts and args.words:
        parser.error("no script matches")
    within = namespace()
    if not within:
        print("SKIPPED the known issues: they need `unshare` and `ip`, and root or user namespaces")
        return
    for sign in signal.SIGHUP, signal.SIGINT:  # ignored under nohup or &, which the nodes would inherit
        signal.signal(sign, signal.default_int_handler)

    logs, verdicts = Path(tempfile.mkdtemp(prefix="keelstone-known-logs-")), {}
    with tempfile.TemporaryDirectory(prefix="keelstone-known-") as work:
        os.chmod(work, 0o755)
        env = build(Path(work)) | {"CONTROL": str(int(args.control))}
        for alone, workers in (False, args.j), (True, 1):
            share = [script for script in scripts if (LISTED[script.stem] == "alone") == alone]
            with ThreadPoolExecutor(workers) as pool:
                verdicts.update(zip(share, pool.map(lambda s: play(s, within, env, logs), share), strict=True))

    print(f"\n{list(verdicts.values()).count(SHOWS)} of {len(scripts)} failed as expected. Their output is in {logs}")
    passed = "Passed" if args.control else "Passed, so the bug is fixed or its race did not show"
    for verdict, heading in (PASSES, passed), (NO_RUN, "Could not run"):
        if names := [script.stem for script in scripts if verdicts[script] == verdict]:
            print(f"{heading}:", *names, sep="\n  ")
    if os.environ.get("STRICT") == "1" and set(verdicts.values()) != {PASSES}:
        sys.exit(1)


if __name__ == "__main__":
    main()
