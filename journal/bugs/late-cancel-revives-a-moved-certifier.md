# A split that was called off too late could revive a moved certifier

**Found by** a model, by reading, and then played in the simulation. No release had it.

**How it showed.** Two shards became three, and `split --cancel` came a moment too late. Shards 1 and 2 missed that roster, and a certifier was moved. An approver that was restored to the roster of the split heard from those two shards that nobody had moved. Beside two liars it gave the old instance its lease again, so two instances of one seat signed. The same happened the other way round, when shard 0 missed the roster that settled the calling off.

**Cause.** A moved certifier is admitted once a quorum of the candidates has its roster, and a restored seat asks a quorum under its own. [The argument](restored-approver-revives-a-moved-certifier.md) needs the two to share a replica. But a shard that was called off left the candidates at once, even if it existed. So the shards went from 0, 1 and 2 to 0 alone, and back, and no certified round marked either step. It left so that the command could wait until its replicas neither sequenced nor kept the record.

| Option | Verdict |
|---|---|
| Leave out only the called-off shards that the cut lacks | A new or restored certifier has no cut |
| Keep them, and have the command wait only for those that will go | One of those may be the sequencer, and nothing would make it yield |
| **Keep them, and let no replica sequence before a round names its shard** | Chosen. The record already follows the cut, so the command's wait is deleted |

A shard now leaves the candidates only if it never existed, and such a shard answers nobody about moves. If *c* of *n* go, an old quorum lacks at most (*n* − 1)/2 − *c* of those that stay, and a new one has more of them than that.

**Tests.** The simulation's theme 100 found two instances in 3 of its first 24 seeds, in both directions, and none in 40 with the fix. `TestQuorumsShareAShardThroughACallingOff` tries every outcome of a doubling of up to four shards. Every theme that calls a split off now also fails if a dropped replica has sequenced or kept the record.

**Cost.** During a split to three or five shards, the new replicas' turns to take over pass unused, at 120 ms each.

**A wrong guess.** The theme first had the usual mix of liars, some of which admit nobody. Most of its moves then never ended, which looked like a stall of the product.

## A rotation revived it too

A rotation keeps every split that three seats list, and [counts silent seats on a replica's word](rotation-drops-a-logged-split-or-a-restart.md). So one seat and one replica that had missed the calling off, beside two dead seats, brought the split back, and its number then left the list of those called off. The parent's log may still hold the entry, so a round could have given a range to replicas that were gone.

A rotation now keeps every calling off that three seats bear out, a thief's too, unless the shard exists. If the operator's own folder dropped the split, it stays dropped. Otherwise it stays listed as half called off, since a thief need not have waited for the rounds in flight, and `split --cancel` settles it. `TestARotationRevivesNoSplitThatWasCalledOff` failed in four of its five cases.
