# Proxies stay at a gateway that is cut off from one shard

**Found by** the tester of the gate's redesign (a model).

**How it showed.** One gateway of two was cut off from one shard of two. Of 400 single calls, 40 ended *unknown* behind nginx and 17 behind HAProxy. Direct clients lost none.

**Cause.** The gateway's `/health` ignores a shard that it alone cannot reach. It refuses that shard's spends at once, so it has the fewest connections and is given the retries too.

**Still open.** No fix was tried, for lack of time.

**Test.** `test/known/proxies-stay-at-gateway-cut-from-a-shard.py`, which is expected to fail.
