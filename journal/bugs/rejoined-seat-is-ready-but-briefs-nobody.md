# A rejoined certifier is ready, but briefs nobody beside a dead shard

**Found by** the tester of certifiers, a model, on real processes.

**How it showed.** A shard lost its leader while it reached only two certifiers, and then died. Three certifiers later got new disks, each once the one before was ready. The third never rejoined. A restart of the first two then stopped every shard, as four intact peers were left.

**Cause.** The shard's last claim was on two seats. A newcomer obeys that, but stored it only on three peers' word, and is intact only once it has stored all that it obeys. Readiness did not look at that.

## The fix

1. A briefed seat is not ready until it is intact. After 2 s its status says why.
2. From then on it asks all six peers again. It had stopped at five, so the third voucher may never have been heard.
3. It then stores what the replicas could still get stored by asking: a claim that a present key signed, and a mark that a follower has acknowledged. Seats keep each shard's last acknowledgements in memory, and send them with a briefing. So this gives a stolen key no power that it lacked.

| Option | Verdict |
|---|---|
| Only the first rule | Truthful, but no certifier's disk could be changed while the shard was down |
| Store the shard as *doubted*, as after `resume` | Not built. A doubt is ended by the replicas' word, which is weaker than a mark, and needs all of them to return |
| Store any mark that one peer shows | [Refused before](../generations.md#where-it-differs-from-the-design): one key could plant a mark that no log holds |
| A file for hearsay, which briefings pass on | Not built. It would cover every case, but it is a new format, and the release before would take the seat for intact without it |
| Adopt at once, with no wait | Not built. A live leader settles it within 250 ms, and a lying leader's rival mark would spread further |

**What it costs.** Such a rejoin takes 2 s longer than others. A briefing has about 220 more bytes for each shard of three replicas, and a seat makes one more write to a map for each mark.

## What remains

The newcomer still cannot store what it must obey if two replicas claimed the dead shard's last term, if the one or two seats with its last mark have restarted since, or if no three seats stopped at one mark. It then votes, and is not ready until the shard is back or recovered.

**Tests.** `TestSeatsRejoinInTurnBesideADeadShardWhoseLastWordReachedTwo` and `TestASeatIsNotReadyUntilItCanBriefOthers`. The first seed of the simulation's theme 177 catches the planted bug `dead-shards-last-word-stays-hearsay`.
