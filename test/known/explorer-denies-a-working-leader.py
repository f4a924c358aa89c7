"""Gateway-0 loses its links to the aggregators only. Its explorer says "Some spends cannot be certified now. Shard 0 has no
leader", while shard 0's leader has rounds certified, which the same page shows. It needs nft and chromium. CONTROL=1 cuts nothing."""

import json
import shutil
import subprocess
import time

from harness.gate import CONTROL, Net, must, need, node, own_network_namespace, run, say, until

PAGE = r"""
import { chromium } from "playwright-core"; import readline from "node:readline";
const browser = await chromium.launch({ executablePath: process.argv[3], args: ["--disable-gpu", "--disable-quic"] }), page = await browser.newPage();
await page.goto(process.argv[2]);
for await (const _ of readline.createInterface({ input: process.stdin }))
  console.log(JSON.stringify([await page.locator("#condition").innerText(), ...await page.locator("main > .banner").allInnerTexts(), await page.locator(".figures dd").allTextContents()]));
await browser.close();
"""


def test():
    net = Net("--gateways", 2, "--replicas", 1)

    def nft(text):
        return subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

    ports = ", ".join(
        n["address"].rsplit(":", 1)[1] for n in must("roster", "show", "--dir", net.dir)["nodes"] if n.get("address")
    )
    far = [
        n for n in net.names() if n != "gateway-0" and n.startswith("aggregator")
    ]  # each side runs under a group ID of its own
    nft(
        "table inet cut { chain out { type filter hook output priority 0;\n"
        + "".join(
            f"tcp {end} {{ {ports} }} meta skgid {4240 + bit} ct mark set ct mark or {bit}\n"
            for end in ("sport", "dport")
            for bit in (1, 2)
        )
        + "}\n}\n"
    )
    net.start("gateway-0", group=4241)
    net.start(*far, group=4242)
    net.up()
    p = node("page.mjs", PAGE, net.url(0), shutil.which("chromium"), stdin=subprocess.PIPE)

    def look():
        p.stdin.write("\n")
        p.stdin.flush()
        return json.loads(p.stdout.readline())

    def other():
        return net.status("--gateway", net.url(1))

    try:
        need(until(lambda: look()[0] == "Live", 60), "never live")
        CONTROL or nft("add rule inet cut out ct mark 3 drop")
        time.sleep(12)
        seen = []
        for _ in range(3):
            st = other()
            seen.append((look(), st["round"], st["paused"]))
            say("page, and the other gateway's round and pause:", seen[-1])
            time.sleep(3)
    finally:
        p.stdin.close()
        p.wait()
    need(seen[-1][1] > seen[0][1] and not any(s[2] for s in seen), "the network did not go on")
    bug = all("Shard 0 has no leader" in str(s[0]) for s in seen) and any(n["leader"] for n in other()["nodes"])
    return bug, "the page says that shard 0 has no leader, and it has one" if bug else "the page claims nothing false"


own_network_namespace()
run(test)
