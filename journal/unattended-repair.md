# Replacing a dead replica with no operator

## The problem

A network whose machine died kept serving, one fault from a stop, until somebody ran twelve steps with the offline key. And `move` shut a healthy replica out before its successor had a byte. We wanted the seats to do both, without ever giving up the only copy of an accepted spend. [The manual](../docs/design/repair.md) has the result.

## A learner is a role

A flag on a replica would have needed a test at every place that counts one: votes, acknowledgements, cosignatures, offers, receipts, the sequencer's record and the rollback guard. We found over a hundred uses of the replica's role. With a role of its own, the table of senders bars a learner from all but seven kinds of message, and `Replicas` never lists it. That holds for a stolen key too.

The price is a restart at the promotion, since a name is fixed for a run. The learner keeps each round flushed once it has caught up, so with 8M leaves that took 0.35 s. Our first version executed its own program again, which would have replaced the test binary wherever tests run nodes as goroutines. It now closes its files and starts again within the process.

## It pulls the log

| | Why, or why not |
|---|---|
| Raft's own learners | The leader would send one more copy. And a shard that has lost two of three has no leader, though its survivor may hold everything |
| Pull only marked entries | A follower with no leader does not know that its last entries are marked |
| **Mirror one replica's whole log, and mark it only by certified rounds** | Chosen. What it holds is some replica's log, as after any restart, so it opens as a replica's with no new rule |

A learner first wrote the genesis leaves itself, as replicas do. It then loaded that tree, found the log trimmed, copied the difference and loaded again. It now copies everything once.

## What a seat must know before it promotes

**Draft 1: the learner reaches the seat's mark.** Marks move twenty times a second, and an entry that five seats have prepared is not judged again, so it can be chosen at any later time. Meanwhile the leaver and one other replica can accept a spend. The leaver is shut out, the other disk dies, and the spend is gone. The story `promoteLate` plays this.

**Draft 2: a seat that has prepared a promotion notes no mark of the leaver.** That is sound, but a promotion that three seats prepare and nobody finishes would stop a shard whose leader is the leaver, with nothing in the roster to say why.

**Draft 3: promote at once, and give the name back if a mark turns out to be lost.** That would let a former key return with no operator.

**Chosen: close the place first.** It is a step of the chain, so every node sees it and a later step undoes it. A seat that has installed it notes nothing that rests on the leaver, so its mark is then a fixed target. It costs one more entry.

**The learner's word is not enough.** A thief with a spare's key says that it holds everything. With two replicas behind a cut, two such learners would replace both. So a replica that stays must hold the mark too. An honest learner got the entry from one, so this costs nothing.

The statement is an answer to each seat's own question, over their authenticated connection, and names a fresh serial. A signed statement that the planner carried would have had to name a mark that some seat had already passed.

## Two dead of three

The first planner left a shard with no majority to people. But the test of the marks decides just that case, and a second death during a copy would have left a complete learner idle beside a dead shard. So those are repaired too, if the survivor holds the marks.

A replica that is cut off may still follow the old leader, and together they would go on denying spends. The command used to hold a newcomer back for that. Now the seats do: most old replicas must have shown the roster, or the silence after which a leader refuses nothing must have passed. A shard that grows has no closing, so while it has such learners its leader confirms its lead by a majority of the grown size.

## Silence

A seat counts ticks in which it heard some other replica. Counting time would have had a seat that was suspended or cut off blame everyone on its return. A replica that shows up for a moment resets the silence, but has its learner dropped only once it has caught up. Otherwise a crash loop would cost a whole copy each time.

A learner's word on its progress counts for nothing, since a thief would report progress for ever. It gets a time that follows from the shard's size.

## Who plans

Beside the sequencer was the first idea. But there is none when rounds are paused, and it would have needed the seats' evidence sent to it. Each seat runs the pure planner on its own evidence, and waits a second for each lower seat that is up before it asks. So one asks, and a liar or a dead seat costs a second.

## The copy

Earlier, a `move` at full speed raised the p99 from 1.15 to 1.34 s ([large-copies](large-copies.md)). In a repair the source is worse placed, as the shard needs both survivors for each spend. So a replica gives learners 2.5M leaves a second, which is 80 s for 200M. In a drain the leaver is the source.

| `benchmarks/run load repair`, 8M leaves, 5,000 spends a second, four shared cores, one run | |
|---|---|
| From the decision until promoted, and until ready | 5.5 s and 5.85 s |
| p99 without a repair, and with one | 1,039 and 1,050 ms |

The pace is fixed. A shard of four billion leaves takes 27 minutes, where its link might allow four.

## What the tests found

- With real processes no seat ever heard a spare. A filter that drops the messages of removed keys looked only among the nodes, and the simulation has no such filter.
- Two planted bugs were missed at first. One story asked the very function that was planted whether a place was closed. In the other, the hidden spends were certified, so the survivor's tree fell behind, and that hid the missing test of the mark.
- One check called a spent state's old proof stale because a leader was heard while the answer was on its way. It now asks whether the shard had a leader throughout.
- A hundred repairs of one shard took 895 simulated seconds, and left a roster of 8 KB, no larger than after fifty: `go test ./test/sim -run ManyRepairs -repairs 100`.
