"""Only a certifier's own key lets a checker attest, and a withdrawn key stops counting. A checker's key is
withdrawn. Over a minute of rounds later, an old copy of checkers.json is put back in the running certifier's folder, with
no use of the certifier's key. The withdrawn key attests again: with two seats down and the seat's other checker dead,
spends are certified on its word.
CONTROL=1 does not put the old copy back."""

import shutil
import time

from harness.clients import CONTROL, Net, Spend, must, need, run, say, tmp, until


def test():
    net = Net("--replicas", 1).up()
    certifier = net.dir + "/certifier-3"
    checkers = [must("checker", "add", "--dir", net.dir, "--seat", 3)["name"] for _ in range(2)]
    kept, withdrawn = checkers
    must("checker", "approve", certifier, *[f"{net.dir}/{c}" for c in checkers])
    net.up()
    shutil.copy(certifier + "/checkers.json", tmp("checkers.json"))
    must("checker", "withdraw", certifier, "--node", withdrawn)
    since = net.status()["round"]
    need(until(lambda: net.status().get("round", 0) > since + 65, 120, 2), "rounds stopped")
    need(net.spend(Spend())[0] == 0, "the seat does not work")
    net.kill(kept, "certifier-0", "certifier-1")
    time.sleep(4)
    before = net.spend(Spend(), "--timeout", "5s")[1]
    say("with only the withdrawn checker for the fifth seat:", before["outcome"], before["reason"])
    need(before["outcome"] != "certified", "the withdrawn key was never stopped")
    if not CONTROL:
        shutil.copy(tmp("checkers.json"), certifier + "/checkers.json")
    time.sleep(6)
    after = net.spend(Spend())[1]
    say([(n["name"], n["ready"], n.get("detail")) for n in net.status()["nodes"] if n["name"] == withdrawn])
    return after["outcome"] == "certified", f"a spend that needs the withdrawn key's attestation: {after['outcome']}"


run(test)
