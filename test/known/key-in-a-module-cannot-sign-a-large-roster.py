"""With the operator's key in a module, `machine add` fails beyond about 40 machines, and the agent then signs nothing.

Promise: that key can stay in a module, and OpenSSH takes a roster of up to 256 KiB (docs/reference/signing-agents.md).
Cause: the agent is given the whole roster to sign, and OpenSSH's helper for modules exits at a message of over 10 KiB.
It needs SoftHSM, OpenSC, and OpenSSH 10.1 or later, on the PATH or in the folder $KEELSTONE_OPENSSH.
CONTROL=1 adds 5 machines, and not 49.
"""

import os
import re
import shutil
import subprocess
from pathlib import Path

from harness.core import CONTROL, CannotRun, K, each, must, wait
from harness.joined import THREE_MACHINES, Machine, main

LIBRARY = os.path.realpath("/usr/lib/softhsm/libsofthsm2.so")


def key_in_a_module(net):
    """Starts a token and an agent of its own, and returns the link to a key in them."""
    agent, config, link = net.top + "/agent", Path(net.top, "softhsm.conf"), net.top + "/operator.key"
    path = os.pathsep.join(filter(None, (os.environ.get("KEELSTONE_OPENSSH"), os.environ["PATH"])))
    env = dict(PATH=path, SOFTHSM2_CONF=str(config), SSH_AUTH_SOCK=agent, SSH_ASKPASS_REQUIRE="never")

    def tool(words):
        if not shutil.which(words.split()[0], path=path):
            raise CannotRun("it needs " + words.split()[0])
        how = dict(env=env, input="1234\n", text=True, capture_output=True, start_new_session=True, timeout=60)
        return subprocess.run(words.split(), check=True, **how).stderr

    if tuple(map(int, re.search(r"_(\d+)\.(\d+)", tool("ssh -V")).groups())) < (10, 1):
        raise CannotRun("it needs OpenSSH 10.1 or later")
    os.mkdir(net.top + "/tokens")
    config.write_text(f"directories.tokendir = {net.top}/tokens\n")
    tool("softhsm2-util --init-token --free --label operator --pin 1234 --so-pin 1234")
    tool(f"pkcs11-tool --module {LIBRARY} --login --pin 1234 --keypairgen --key-type EC:edwards25519 --id 01")
    net.others.append(subprocess.Popen(["ssh-agent", "-D", "-a", agent, "-P", LIBRARY], env=env))
    wait(lambda: os.path.exists(agent), 10)
    tool("ssh-add -s " + LIBRARY)
    must(K, "key", "link", "--agent", agent, "--out", link)
    return link


def test(net):
    key = key_in_a_module(net)
    net.deploy(roles=THREE_MACHINES)
    net.rotate("--key", key)
    count, lines = 5 if CONTROL else 49, Path(net.top, "spares.txt")
    spares = [Machine(net, "aggregator", "--machine", f"db{i}.vouchers.internal") for i in range(count)]
    each(Machine.join, spares)
    lines.write_text("".join(m.line + "\n" for m in spares))
    added, _ = net.op("machine", "add", "--hosts", lines)
    later, _ = net.op("roster", "set", "--repair-after", "20m", limit=40)
    return (added, later) != (0, 0), f"adding {count} machines exits with {added}, and the next change with {later}"


main(test)
