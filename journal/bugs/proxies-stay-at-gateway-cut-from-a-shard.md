# Proxies stayed at a gateway that was cut off from one shard

**Found by** the tester of the gate's redesign (a model).

**How it showed.** One gateway of two was cut off from one shard of two. Of 400 single calls, 40 ended *unknown* behind nginx and 17 behind HAProxy. Direct clients lost none.

**Cause.** The gateway's `/health` ignored a shard that it alone could not reach. It refused that shard's spends at once, so it had the fewest connections and was given the retries too.

**Fix.** Gateways tell each other whose leaders they hear. One fails `/health` if a peer hears all that it does and one more, so they cannot all fail for this reason. That shard's certified cut must also have moved since it was lost, or a lying gateway could draw every caller to itself while a shard is dead.

**Test.** `TestAGatewayThatLacksAShardFailsItsHealthOnlyIfAnotherCanDoBetter`.

**Cost.** Such a gateway serves no proxy's calls for its other shards either, so a proxy must list every gateway. It takes 5 s, and one certified spend of that shard. If each gateway lacks a different shard, the proxies stay with them all.
