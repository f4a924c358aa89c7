"""One lying gateway of two stops `keelstone audit`. It gives one page with a changed byte and hangs up. The honest
gateway finishes the pass, which fails. Then the liar says nothing for 16 s, and the client gives up without asking
the honest gateway again. CONTROL=1 has the liar hang up at once in place of the silence."""

import time

from harness.sdk import BASE, CONTROL, FILE, TOP, CannotRun, keelstone, network, node, run

LIAR = r"""
import http from "node:http";
const [port, real, silentMs] = process.argv.slice(2).map(Number); let audits = 0;
http.createServer((q, a) => {
  const audit = q.url.endsWith("/Audit");
  if (audit) console.log("audit");
  if (audit && audits++ > 0) return void setTimeout(() => a.destroy(), silentMs);
  q.pipe(http.request({ host: "127.0.0.1", port: real, path: q.url, method: q.method, headers: q.headers }, (r) => {
    a.writeHead(r.statusCode, r.headers);
    if (!audit) return void r.pipe(a);
    let got = Buffer.alloc(0);
    r.on("data", (d) => {
      got = Buffer.concat([got, d]);
      if (got.length < 5 || got.length < 5 + got.readUInt32BE(1) || r.destroyed) return;
      const frame = got.subarray(0, 5 + got.readUInt32BE(1)); frame[frame.length - 1] ^= 1;
      r.destroy(); a.write(frame); setTimeout(() => a.destroy(), 300);
    });
  }).on("error", () => a.destroy()));
}).listen(port, "127.0.0.1");
"""


def main():
    network("--gateways", 2, "--replicas", 1, "--leaves", 50000, "--seed", 1)
    keelstone("bench", "--network", FILE, "--rate", 100, "--duration", "2s")
    to = keelstone("status", "--network", FILE)[1]["round"]
    log = TOP + "/liar.log"
    node("liar.mjs", LIAR, BASE + 150, BASE + 1, 0 if CONTROL else 16000, stdout=open(log, "w"))
    time.sleep(1)
    audit = ["audit", "--network", FILE, "--from", 1, "--to", to, "--gateway", f"http://127.0.0.1:{BASE}"]
    rc, out = keelstone(*audit)
    print("the honest gateway alone: exit", rc, "inserted", out.get("inserted"))
    if rc:
        raise CannotRun(out)
    for _ in range(20):  # a client starts at a gateway drawn by lot
        began = time.time()
        rc, out = keelstone(*audit, "--gateway", f"http://127.0.0.1:{BASE + 150}", timeout=120)
        if open(log).read():
            break
    else:
        raise CannotRun("the liar was never asked")
    print(f"with the liar too: exit {rc} after {time.time() - began:.0f} s:", out)
    return rc != 0, "one lying gateway stopped the audit" if rc else "the audit passed in spite of the liar"


run(main)
