"""`token revoke`, run as root beside a gateway that runs as its own user, reports success and revokes nothing.

The command replaces `tokens.json` with a file of root's that only root can read. The gateway cannot read it, and goes on
with the tokens that it had. Right is any of: the token is refused, or the command fails. Needs root.

CONTROL=1 runs the command as the gateway's user.
"""

import hashlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.parse

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

if os.environ.get("IN_OWN_MOUNTS") != "1":  # so that its mounts go with it
    if subprocess.run(["unshare", "-m", "true"]).returncode:
        print("COULD NOT RUN: needs the right to mount")
        sys.exit(2)
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], dict(os.environ, IN_OWN_MOUNTS="1"))

K, CONTROL = os.environ["KEELSTONE"], os.environ.get("CONTROL") == "1"
top = tempfile.mkdtemp(prefix="ks-")
net = top + "/net"
NETWORK = net + "/network.json"
procs, others, undo, t0, KEY = {}, [], [], time.time(), Ed25519PrivateKey.generate()


class CannotRun(Exception):
    pass


def say(*a):
    print("%6.1f" % (time.time() - t0), *a, flush=True)


def cli(*a, timeout=90, **how):
    r = subprocess.run([K, *map(str, a)], capture_output=True, text=True, timeout=timeout, **how)
    return r.returncode, r.stdout.strip(), r.stderr.strip()


def must(*a, **how):
    rc, out, err = cli(*a, **how)
    if rc:
        raise CannotRun(f"{a[0]}: {out} {err}")
    return out


def names(prefix=""):
    return sorted(
        n
        for n in os.listdir(net)
        if n.startswith(prefix) and n != "operator" and os.path.exists(f"{net}/{n}/config.json")
    )


def start(*ns, **how):
    for n in ns:
        procs[n] = subprocess.Popen(
            [K, "node", f"{net}/{n}"], **{"stdout": subprocess.DEVNULL, "stderr": open(f"{top}/{n}.err", "a"), **how}
        )


def stop(*ns, sig=signal.SIGTERM):
    for n in ns:
        procs[n].send_signal(sig)
    for n in ns:
        procs[n].wait()


def kill(*ns):
    stop(*ns, sig=signal.SIGKILL)


def alive(n):
    return procs[n].poll() is None


def last_words(n):
    return (open(f"{top}/{n}.err").read().strip().splitlines() or [""])[-1][-200:]


def status():
    try:
        return json.loads(cli("status", "--network", NETWORK, "--json", "--timeout", "3s")[1])
    except ValueError:
        return {}


def show(prefix="aggregator"):
    return " ".join(
        "%s:%s@%s%s"
        % (n["name"], "ready" if n["ready"] else "unready" if n["up"] else "down", n["round"], "*" * n["leader"])
        for n in status().get("nodes") or []
        if n["name"].startswith(prefix)
    )


def until(test, wait):
    end = time.time() + wait
    while time.time() < end:
        if result := test():
            return result
        time.sleep(0.25)


def ready(but=()):
    s = status()
    return bool(s.get("nodes")) and not s["paused"] and all(n["ready"] for n in s["nodes"] if n["name"] not in but)


def need(test, wait, what):
    if result := until(test, wait):
        return result
    raise CannotRun("waited in vain for " + what)


def leader(shard):
    return need(
        lambda: next(
            (
                n["name"]
                for n in status().get("nodes") or []
                if n["name"].startswith(f"aggregator-{shard}-") and n["leader"] and n["up"]
            ),
            None,
        ),
        20,
        "a leader",
    )


def init(*flags):
    must("init", "--dir", net, "--base-port", os.environ["BASE_PORT"], *flags)


def call(method, body, timeout=40, token=None):
    c = http.client.HTTPConnection(
        urllib.parse.urlparse(json.load(open(NETWORK))["gateways"][0]).netloc, timeout=timeout
    )
    try:
        c.request(
            "POST",
            "/keelstone.v1.Gateway/" + method,
            json.dumps(body),
            {"Content-Type": "application/json", **({"Authorization": "Bearer " + token} if token else {})},
        )
        return json.loads(c.getresponse().read())
    except (OSError, http.client.HTTPException) as e:
        return {"code": repr(e)}
    finally:
        c.close()


def outcome(answer):
    return (answer.get("outcome") or answer.get("code") or "").replace("OUTCOME_", "")


def new_spend(wanted=lambda state: True, source=None):
    """Returns a state's ID, and a signed spend of it to a random payload."""
    owner = KEY.public_key().public_bytes_raw()
    while True:
        s = bytes.fromhex(source) if source else os.urandom(32)
        state = hashlib.sha256(b"\x14\x01" + owner + s).digest()
        if wanted(state):
            break
    payload, network = os.urandom(32), bytes.fromhex(json.load(open(NETWORK))["id"])
    return state.hex(), {
        "owner": owner.hex(),
        "source": s.hex(),
        "payload": payload.hex(),
        "signature": KEY.sign(b"keelstone/spend1" + network + state + payload).hex(),
    }


def finish(main):
    signal.signal(signal.SIGTERM, lambda *a: sys.exit(2))
    try:
        code, verdict = main()
    except Exception as e:
        code, verdict = 2, f"COULD NOT RUN: {e!r}"
    finally:
        for p in [*procs.values(), *others]:
            if p.poll() is None:
                p.kill()
                p.wait()
        for step in reversed(undo):
            step()
        if os.environ.get("KEEP"):
            print("kept", top)
        else:
            shutil.rmtree(top, ignore_errors=True)
    print(verdict)
    sys.exit(code)


def sh(*a):
    r = subprocess.run([*map(str, a)], capture_output=True, text=True)
    if r.returncode:
        raise CannotRun(f"{a[0]}: {r.stderr}")


USER = dict(user=65534, group=65534, extra_groups=[])


def open_to_user():
    """Shows the folder and the program at a path that another user can reach, in this script's mounts only."""
    global K, net, NETWORK
    shutil.copy(K, top + "/keelstone")
    os.chmod(top, 0o755)
    sh("mount", "--bind", top, "/mnt")
    K, net, NETWORK = "/mnt/keelstone", "/mnt/net", "/mnt/net/network.json"


def main():
    open_to_user()
    init()
    stolen, good = (
        json.loads(must("token", "add", "--dir", net, name, "--json"))["token"] for name in ("stolen", "good")
    )
    sh("chown", "-R", "65534:65534", net)
    start(*names(), **USER)
    need(ready, 60, "the network")

    def spend(token):
        return outcome(call("Spend", new_spend()[1], token=token))

    if spend(stolen) != "CERTIFIED":
        raise CannotRun("the token did not work at first")
    rc, out, err = cli("token", "revoke", "--dir", net, "stolen", **(USER if CONTROL else {}))
    say("token revoke exits with", rc, "|", out, err)
    if rc:
        return (2 if CONTROL else 0), "RIGHT: the command refused: " + err
    time.sleep(6)
    after = [spend(stolen) for _ in range(3)]
    say("6 s later, the revoked token:", after, "| the other:", spend(good), "|", show("gateway"))
    say(
        "token list:",
        [t["name"] for t in json.loads(must("token", "list", "--dir", net + "/gateway-0", "--json"))["tokens"]],
    )
    say(
        "status --require all exits with",
        cli("status", "--network", NETWORK, "--require", "all")[0],
        "| the gateway's log:",
        last_words("gateway-0"),
    )
    stop("gateway-0")
    start("gateway-0", **USER)
    time.sleep(3)
    say(
        "after a restart the gateway",
        "runs, and the good token gets " + spend(good) if alive("gateway-0") else "exits: " + last_words("gateway-0"),
    )
    if "CERTIFIED" in after:
        return 1, "BUG: token revoke exited with 0, and the revoked token still spends"
    return 0, "RIGHT: the revoked token is refused"


finish(main)
