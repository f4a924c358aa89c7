"""Promise.all over 3,000 client.spend calls, with the TypeScript SDK's default options, on an idle network. The client's own
timers take its busy event loop for silent gateways, and its new tries make it busier, so most spends end unknown.
CONTROL=1 sets calls: "https"."""

import json
import os
import time

from harness.clients import CONTROL, Net, node, run

JS = r"""import * as k from "@keelstone/sdk"; import fs from "node:fs";
const [file, n, calls] = process.argv.slice(2), net = k.parseNetwork(fs.readFileSync(file)), c = new k.Client(net, { calls }), key = k.OwnerKey.generate();
const spends = Array.from({ length: +n }, (_, i) => key.sign(net.id, k.hashOf("s" + i), k.hashOf("p"))), began = Date.now(), seen = {};
for (const r of await Promise.all(spends.map((s) => c.spend(s)))) seen[r.outcome] = (seen[r.outcome] ?? 0) + 1;
console.log(JSON.stringify({ ...seen, ms: Date.now() - began })); c.close();"""


def test():
    import resource

    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    net = Net("--replicas", 1, "--gateways", 2).up()
    n = int(os.environ.get("CALLS", 3000))
    seen = json.loads(node("burst.mjs", JS, net.file, n, "https" if CONTROL else "auto").communicate()[0])
    time.sleep(2)
    arrived = sum(net.metric(g, "keelstone_gateway_datagrams_total") for g in net.names("gateway"))
    return (
        seen.get("certified", 0) < n,
        f"{n} calls gave {seen}; the gateways got {arrived:.0f} datagrams, and the tree has {net.status().get('leaves')} leaves",
    )


run(test)
