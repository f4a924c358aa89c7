"""A round of a finished epoch takes two calls, and the SDKs retry the pair every 100 ms. Once a device's bucket (2 a second,
the default) is empty, the first call takes each request as it accrues, and the second always gets 429. Go's WatchRounds
never gives another round, and while it spins the wallet's payments are refused. Round(n) fails in both SDKs.
Here two bundles use most of the burst first. CONTROL=1 leaves out the certifier's replacement."""

import collections
import time

from harness.clients import CONTROL, Driver, Net, must, need, random_hash, run, say, tmp, together, until


def test():
    net = Net("--replicas", 1, "--round", "250ms")
    public = must("keygen", "--out", tmp("maker.key"))["public_key"]
    must("maker", "add", "--dir", net.dir, "acme", public)
    net.up()
    go, ts = Driver("Go"), Driver("TS")
    need(until(lambda: net.status()["round"] > 40, 60), "no rounds")
    if not CONTROL:
        net.replace(3)
    top = net.status()["round"]

    def wallet(d, name, states):
        d.ask(
            "new",
            name,
            network=net.file,
            token=must("maker", "mint", "--network", net.file, "--key", tmp("maker.key"), d.sdk + name)["token"],
        )
        for n in 64, states - 64:
            need("asof" in d.ask("prove", name, sources=[random_hash() for _ in range(n)]), "no bundle")

    def pay():
        time.sleep(10)
        results = []
        for _ in range(12):
            results.append(go.ask("spend", "w", source=random_hash(), payload="p").get("outcome"))
            time.sleep(1.5)
        return collections.Counter(results)

    def old_round(d):
        wallet(d, "r", 100)
        return [d.ask("round", "r", from_=5) for _ in range(2)][-1]

    wallet(go, "w", 97)
    watch, paid, *rounds = together(
        lambda: go.ask("watch", "w", from_=1, to=top), pay, lambda: old_round(go), lambda: old_round(ts)
    )
    say("Go WatchRounds:", watch)
    say("its payments, one in 1.5 s:", dict(paid))
    say("Go Round(5):", rounds[0])
    say("TS round(5):", rounds[1])
    return (
        "error" in watch or any("error" in r for r in rounds),
        f"the watch gave {watch.get('n', 0)} of {top} rounds in {watch['s']} s; payments {dict(paid)}; {sum('error' in r for r in rounds)} of 2 SDKs failed to read an old round",
    )


run(test)
