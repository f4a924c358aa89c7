"""A rescan is promised 15 s for its receipt, even past its timeout. It gets none if the timeout is the client's (`Options.Timeout` in Go,
`timeoutMs` in TypeScript), and not the call's. Certification takes 3 s and the timeout is 2.5 s, so no rescan is ever admitted, and
each uses up a receipt. CONTROL=1 gives the same timeout to each call, and not to the client."""

import subprocess
import time

from harness.gate import CONTROL, GO_GATE, SDKS, TS_GATE, Net, gobuild, node, run, say, spawn, tmp

MS = 2500
GO = GO_GATE.replace("client.Options{}", f"client.Options{{Timeout: {MS} * time.Millisecond}}")
TS = TS_GATE.replace("readFileSync(file))", f"readFileSync(file)), {{ timeoutMs: {MS} }}")
TS = TS.replace(", { timeoutMs: Number(ms) }", "")


def test():
    app = gobuild(GO_GATE if CONTROL else GO)
    net = Net("--replicas", 1, "--certify-delay", "3s").up()
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    gates = {
        "Go": spawn(app, net.file, tmp("go"), text=True, **pipes),
        "TypeScript": node("gate.mjs", TS_GATE if CONTROL else TS, net.file, tmp("ts"), **pipes),
    }
    verdicts = {sdk: [] for sdk in SDKS}
    for _ in range(6):
        for sdk, p in gates.items():
            print(sdk, MS if CONTROL else 60000, file=p.stdin, flush=True)
        for sdk, p in gates.items():
            verdicts[sdk].append(p.stdout.readline().strip())
            assert verdicts[sdk][-1], "a gate has ended"
        if all("admit" in v for v in verdicts.values()):
            break
        time.sleep(5)  # all that the scan sent is certified by now
    say(verdicts)
    never = [sdk for sdk in SDKS if "admit" not in verdicts[sdk]]
    return bool(never), f"six scans did not admit a ticket: {never}" if never else "a scan was admitted"


run(test)
