"""Signed spends that the archive loses once the logs are trimmed are gone, and nothing but a new mirror notices.

One object in `spends/` is deleted after two minutes of light load. `status` goes on saying `current`, and `archive check`
"intact", but no new mirror can pass that round. Right: within 65 s the object is back, or one of those two reports it.
CONTROL=1 deletes it at once.
"""

import glob
import os
import subprocess

from harness.core import CONTROL, K, main, own_mounts, run, say, trimmed_replicas_on_one_drive, wait


def test(net):
    trimmed_replicas_on_one_drive(net, "--archive", net.archive, trim=not CONTROL)
    net.need(net.current, 60, "a current archive")
    lost = min(glob.glob(net.archive + "/spends/000/*/*/*-*"))
    os.remove(lost)
    say("lost", lost.replace(net.top, ""))
    if wait(lambda: os.path.exists(lost) or net.archive_state() == "damaged", 65, 1):
        return False, "the loss was mended" if os.path.exists(lost) else "`status` reports the loss"
    check = run(K, "archive", "check", "--network", net.file, "--archive", net.archive)
    say("status:", net.archive_state(), "; archive check -> exit", check.returncode, check.stdout.strip()[:60])
    if check.returncode:
        return False, "`archive check` reports the loss"
    try:
        mirror = run(
            K, "mirror", "--network", net.file, "--archive", net.archive, "--dir", net.top + "/mirror", timeout=20
        )
    except subprocess.TimeoutExpired:
        return False, "a new mirror passes all the same"
    say("a new mirror -> exit", mirror.returncode, mirror.stderr.strip()[-250:].replace(net.top, ""))
    return (
        mirror.returncode != 0,
        'the archive is `current` and "intact" without a round\'s signed spends, and a new mirror exits with %d'
        % mirror.returncode,
    )


own_mounts()
main(test)
