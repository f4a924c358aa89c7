"""A wallet is held up for 3.7 s between its Hello and the Key, as an app in the background is. Both SDKs keep that as the
gateway's round trip for the key's 24 hours, whatever later replies show. When the gateway falls silent, the next payment
waits 14 s or ends unknown, with the other gateway sound. CONTROL=1 leaves out the stall."""

import signal
import threading

from harness.clients import BASE, CONTROL, Driver, Net, Relay, need, random_hash, run, say


def test():
    net = Net("--replicas", 1, "--gateways", 2).up()
    results = {}
    for n, sdk in enumerate(("Go", "TS")):
        d = Driver(sdk)
        relays = [Relay(BASE + 900 + 2 * n + i, BASE + i) for i in (0, 1)]
        state = {}
        for attempt in range(5):  # a stamp that is 5 s behind costs the key, and then this is tried again
            state.clear()

            def path(relay):
                def fate(up, b, flow):
                    if up and not state and not CONTROL:
                        state["stalled"] = d.p.send_signal(signal.SIGSTOP)
                        threading.Timer(3.7, d.p.send_signal, [signal.SIGCONT]).start()
                    if up and b[1] == 2:
                        state["used"] = relay
                    if b[1] == 6:
                        state["stale"] = True
                    return [] if state.get("silent") is relay else [0.02]

                return fate

            for r in relays:
                r.fate = path(r)
            d.ask("new", network=net.file, gateways=[r.url for r in relays])
            d.ask("prepare")
            sound = [d.ask("spend", source=random_hash(), payload="p") for _ in range(3)]
            if "used" in state and "stale" not in state:
                break
        need("used" in state and all(r.get("outcome") == "certified" for r in sound), f"{sound}")
        state["silent"] = state["used"]
        results[sdk] = r = d.ask("spend", source=random_hash(), payload="p")
        say(sdk, [x["s"] for x in sound], r)
    return any(
        r["s"] > 5 or r.get("outcome") != "certified" for r in results.values()
    ), "with one gateway silent: " + ", ".join(
        f"{sdk} {r.get('outcome')} after {r['s']} s" for sdk, r in results.items()
    )


run(test)
