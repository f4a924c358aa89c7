# A second reading of the fixes for losses

A model that wrote none of them read the changes to consensus and to the rollback guard since the fifth release (90694c04). It looked for a double spend, a loss or a wrong answer within the fault model, and for ways in which two liars, a gateway or a stranger could stop a sound network. What is not marked as shown by a test is from reading.

## Found and fixed

The design is in [a restored seat beside two liars](../a-restored-seat-beside-two-liars.md).

| Find | Shown by |
|---|---|
| A restored seat, two liars and two seats that missed a round confirm a stale *unspent* | Theme 49, `stale-unspent`, which is now required in every mode |
| With a wiped replica too, they elect a leader that overwrites accepted spends | Theme 49, `marked-entry-changed` |
| Or they note the marks of a leader that has been deposed, or tell a replica that nothing is pending | The two `TestARegistryInDoubt…` |
| Any old round that a liar passed on, after asking for a vote, made a copy intact | `TestACopyIsNotMadeIntactByRoundsThatItHasNotLocked` |
| A seat stopped asking after four peers, so the liars could choose which | `TestAWipedSeatGoesOnAskingUntilFiveIntactPeersHaveAnswered` |
| A seat became intact with a mark that it had only in memory | `TestAWipedSeatHasNotRecoveredWhileAMarkIsOnlyHearsay` |
| A seat whose file of marks alone was lost called itself intact | `TestACertifierThatHasLostOnlyItsMarksHasLostState` |
| The simulation's liars never called themselves intact, so no count had ever ended on them | They now do, on four seeds in five |

## Checked, with nothing found

- **First starts.** A seat is excused only if every node it must hear has answered with no round. A power cut before the first vote leaves another first start. One after it leaves each voter intact.
- **Replacements.** A new seat is doubtful, so the rules above cover it. The old key, if it still runs, counts as a seat that missed the later rounds.
- **Stamps.** A copy is stamped only once it is intact, and a crash in between leaves it a copy. An original that is started after its copy ran on looks intact, which is the limit for snapshots. Nothing was run on NFS or FUSE.
- **Witness.** Both the gateway and the seat require five signatures of the sitting committee. A true round bars only votes below it, and the highest lock is never below it, even after a power cut. So no stranger or gateway can stop a sound network.
- **`ForkError`.** Each of the four ways to one needs two certificates that cannot share a chain. A missing or false consistency proof is never one. Dates cannot fall, as each seat checks that before it votes.
- **The shortcut by dates** can only miss a fork, and never invent one. It misses if the restored network's clocks went back too, or if a copy runs beside its original and both have lost the same number of ticks.
- **Confirmations.** A lock's round never falls below a certified one. The epoch is signed, and an old committee cannot speak for the round after its handover. A liar's high round is left out.
- **The two exemptions from `not-pending`** are sound. A gateway's probe reaches a lookup only while the whole shard is down, which is a stated limit. A new shard accepts nothing until its split is certified, so the confirmation sends an older proof back.
- **The log's copies.** A copy restores only bytes that were written at that place of that segment. A batch that found no room is tried again in the same slot, so its old copy is gone before anything is acknowledged.
- **A split's roots** are synced before their round, and checked against its header at each read.
- **Five seats for a roster, and erasing keys.** Only seated keys count, once each. A key goes only if the last epoch in which it sat is before one that has certified.

## Tests that were deleted or rewritten

Each replacement that the authors named was found, and the rollback guard's, the gateway's, the roster's, the log's, the lying leader's and the fault harness's were compared with the old. Two checks had been lost, and are back:

- A copy that lacks the count takes no ballot, not even the operator's, and no round makes it live: `TestACopyThatLacksTheCountTakesNoBallotAndNoRoundProvesIt`.
- Three honest seats are enough to refute two liars with retired keys: `TestRetiredKeysCannotVouchForAnotherCommittee`.

One guard is gone by design. Copied replicas used to wait beside certifiers on snapshots, and now have no stamp. That needs three hidden faults.

## Left

- Seed 1000000032 failed `left-waiting`, 1.6 s after a deadline where 1.5 s is allowed. A lone replica restarted, and its first reports looked like progress, for which a gateway waits up to 4 s. That code is the fifth release's, whose seed 18008100225 fails the same check at 1.7 s. The manual allows the wait, and the check does not. Neither was changed.
- A leader whose backlog cannot meet its deadlines sends no due for the entries that will expire. A follower that lacks them may then leave `pending` out.

## New seeds

About 2,500 new seeds were played, over every theme but the new one, which had 240. Of those, 1,100 ran after the last fix, and two of them failed on dab61efb. No check was changed.

| Seed | Check | Cause |
|---|---|---|
| 13007900021 | `stale-answer` | The shard was down, and the gateway knew round 10 but had only round 9's cut. The seats carried a proof to round 9. It showed the state *spent*, so it was true. That code is unchanged since the fifth release |
| 7900039 | `left-waiting` | 1.7 s after a deadline, while all of one shard's disks were full. [Traced later](../last-seeds.md) |
