# A recovery keeps the sequencer's record

**The problem.** When most holders of [the record](a-sequencer-on-a-lease.md) seem lost, `recover` sequences. It read no record and wrote none. Whether they are lost is judged partly from the seats' locks, and [two](reviews/leases.md) [readings](reviews/quorum-start-and-tables.md) in turn found ways for liars to sway that verdict. Each narrowed it, and one way remained: two liars, and an honest seat that has locked nothing since the record moved or since the upgrade.

`TestARecoveryBesideARestoredSeatReadsEveryCopyOfTheRecord` plays that with real certifiers and holders. Shard 0 of three is lost, and one surviving replica has the record of a round that no seat in reach admits to. The recovery certified another round in its place.

The fifth release promised less: a restored seat counted among the two faults, and a lost shard 0 took the only record with it. Today's fault model allows restored seats beside two liars, so the fork was a bug.

## Options

| Option | Verdict |
|---|---|
| Narrow the verdict again, to five intact seats | Two liars could then forbid a true recovery. And a true verdict, with two shards of three lost, would still ignore the third's copies |
| Require five sure seats, and no record | Safe for the rounds before. But the recovery's own round has no record, and one restored seat beside two dead ones stops it |
| The replicas' rule, over the survivors | With most holders lost, "most" means all the rest. One dead replica would stop a recovery whose seats are all intact |
| **One survivor, or all of them beside an unsure seat** | Chosen. The verdict no longer bears on safety |

## Why one holder is enough

Five sure seats include an honest one of any five that locked or promised, so two ballots that both have five need no record. A ballot that lacks five must hear every holder, so it meets any one. The operator therefore runs the replicas' code, with "one survivor of each set" in place of "most of each set".

Beside an unsure seat it reads every replica of the other shards, and not only the holders that it knows of. A replica follows the record from set to set, but here a whole set may be lost. It skips a split that has not happened, unless its shard is among the first seven, which alone have candidates.

## What remains

- If no candidate's shard is up, and five seats are sure, the recovery goes on with no holder. Its round then has no record until the replicas sequence again. Waiting would hang a recovery on shards that may be lost too.
- A recorded round whose leaves nobody has is passed over, but only on five sure seats' word that they have not locked it.
- A replica that lies can withhold its copy, as it could from any sequencer.
