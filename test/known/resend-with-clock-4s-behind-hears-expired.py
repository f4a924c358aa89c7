"""A clock that is under six rounds behind should give a liar nothing from before the request.
A wallet whose clock is 4 s behind gets *unknown* from a mock gateway, and sends the spend again, as told. The spend was
certified before that second request began. The mock answers with a proof from just before, and the SDK says *expired*.
CONTROL=1 has a right clock."""

import base64
import http.client
import http.server
import json
import subprocess
import threading
import time

from harness.clients import BASE, CONTROL, Net, Spend, call, field, need, node, run, say

APP = r"""
const [file, liar, spend, behind] = process.argv.slice(2), now = Date.now; Date.now = () => now() - Number(behind);
const k = await import("@keelstone/sdk"), fs = await import("node:fs"), network = k.parseNetwork(fs.readFileSync(file));
const client = new k.Client(network, { gateways: [liar], calls: "https", timeoutMs: 8000 });
for await (const _ of (await import("node:readline")).createInterface({ input: process.stdin })) {
  const r = await client.spend(JSON.parse(spend)).catch((e) => ({ outcome: e.name })); console.log(JSON.stringify({ outcome: r.outcome, proven: r.proven, reason: r.reason }));
}"""


def test():
    net = Net("--replicas", 1).up()
    spend = Spend()
    answer = [field(1, 6)]

    class Liar(http.server.BaseHTTPRequestHandler):
        def log_message(s, *a):
            pass

        def do_GET(s):
            s.send_response(200 if s.path == "/ping" else 503)
            s.send_header("Content-Length", 0)
            s.end_headers()

        def do_POST(s):
            s.rfile.read(int(s.headers.get("Content-Length", 0)))
            b = answer[0]
            if not s.path.endswith("/Spend"):
                return s.do_GET()
            s.send_response(200)
            s.send_header("Content-Type", "application/proto")
            s.send_header("Content-Length", len(b))
            s.end_headers()
            s.wfile.write(b)

    server = http.server.ThreadingHTTPServer(("127.0.0.1", BASE + 150), Liar)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    app = node(
        "app.mjs",
        APP,
        net.file,
        net.url(150),
        json.dumps(spend.json(net)),
        0 if CONTROL else 4000,
        stdin=subprocess.PIPE,
    )

    def send():
        app.stdin.write("\n")
        app.stdin.flush()
        said = json.loads(app.stdout.readline())
        say(said)
        return said["outcome"]

    need(send() == "unknown", "the first request was not unknown")
    time.sleep(1)
    old = call("Lookup", {"state_id": spend.state})
    as_of = int(old["as_of_round"])
    code, first = net.spend(spend)
    need(code == 0, first)
    answer[0] = (
        field(1, 4)
        + field(2, spend.state.encode())
        + field(5, as_of)
        + field(6, field(2, 1) + field(3, 1) + field(4, as_of))
        + field(8, base64.b64decode(old["proof"]))
        + field(9, base64.b64decode(old["checkpoint"]))
    )
    said = send()
    return (
        said == "expired",
        f"the wallet heard {said} of a spend that round {first['round']} had certified before it asked",
    )


run(test)
