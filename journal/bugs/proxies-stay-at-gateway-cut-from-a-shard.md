# Proxies stayed at a gateway that was cut off from one shard

**Found by** the tester of the gate's redesign (a model).

**How it showed.** One gateway of two was cut off from one shard of two. Of 400 single calls, 40 ended *unknown* behind nginx and 17 behind HAProxy. Direct clients lost none.

**Cause.** The gateway's `/health` ignored a shard that it alone could not reach. It refused that shard's spends at once, so it had the fewest connections and was given the retries too.

**Fix.** Gateways tell each other whose leaders they hear. One fails `/health` if a peer hears all that it does and one more, so they cannot all fail for this reason. That shard's certified cut must also have moved since it was lost, or a lying gateway could draw every caller to itself while a shard is dead.

**Test.** `TestAGatewayThatLacksAShardFailsItsHealthOnlyIfAnotherCanDoBetter`.

**Cost.** Such a gateway serves no proxy's calls for its other shards either, so a proxy must list every gateway. It takes 5 s, and one certified spend of that shard. If each gateway lacks a different shard, the proxies stay with them all.

## Still open

`TestOpenSpendsPassAProxyWhoseGatewaysEachLackAShard` shows that last case, and is expected to fail. Single calls get through a proxy that takes turns, as each retry goes to another gateway. A stream stays with one, and its spends for the shard which that lacks end *unknown*.

Nothing was built. A stream could connect again after 3 s of such refusals, but would then do so all through any dead shard's outage, which is far more common. The gateway could end the stream, but both shipped proxies would send it back to the gateway with the fewest connections. The cure is for a gateway to pass requests on through a peer, which is a new protocol between parties that do not trust each other.
