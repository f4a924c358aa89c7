# The work that was set aside, and its merge

**The problem.** Commit 853c29ef held upgrades with no stop, pruning, doubling, diagnosis, large shards and bounds on work in flight. It mixed them with fixes and failed CI twice, so the tree went back to the release before it. The fixes came over one at a time, and more were made, up to d23a4452. By then both lines had changed the same code. Commit 231fe988 joins them. A model made that merge, and other models then checked it.

**The rule.** Where both lines had solved one problem, the released design stayed whole. That settled the record's quorums, the operator's sequencer, proofs for a dead shard, the voucher library, finding a full link, and the explorer's word for a pause. The other designs went, with `gateway/absence`, `ProveConfirmed` and 13 tests.

## What went wrong

Git's conflicts were mostly mechanical. **The dangerous clashes raised none, and compiled.**

| Clash | Settled by |
|---|---|
| The promise checker got back its weaker rule `denied`, and the default seeds fell from 40, 10 and 6 to 4, 5 and 1 | The released checker and seeds |
| For a shard with no spends before a gap, only an older base showed that the gap was a loss. A prune deleted that base | `TestAPruneLeavesAGapALoss`, which failed first |
| `roster publish` published a killed `upgrade switch` with no check | An upgrade keeps grounds, as other changes do |
| A shard that was called off too late went on holding the record, so `split --cancel` never ended (seed 62000000001) | A change to which shards sequence |
| A gateway dropped its window in a pause, and then took in the whole crowd. `gateway-surge-with-faults` lost 2.65% | The window outlasts a pause |
| `status` and `--can-stop` took the sequencer's margin for a plain majority | They count most replicas of most sequencing shards |
| Each line had invented a pack. Two speed-ups skipped the archive's read-back, and one its check for vanished spends | Both packs are read, and the checks are made |
| Message kind 210 and object kind 7 were each used twice | New numbers, and protocol 8 |
| Pages of the manual took clean hunks from both lines. Sections stood twice, sentences described deleted designs, and a rotation lost its steps | `architecture.md`, `certification.md` and `operating.md` were gone through by hand, the last two from their released text |

[A review](reviews/tests-after-the-merge.md) gives a verdict on each change to a released test.

## Stored data

The released program made two shards with 310,000 leaves, 3,000 rounds and zips in the archive. The merged one checked every folder, verified an old proof, split to four shards, pruned, and recovered a deleted shard with its spends. **There is no way back:** the released program refuses the new leaf store, history and pruned archive.

## Two load scenarios

Both passed in the release and failed on the merge. The first guess for both was the size of log entries, since the lines disagreed on `worthAnEntry`. **It explained neither.**

### `narrow-links`

The longest wait may be 5 s. Each row is 32 seeds, unless it says otherwise.

| Design | Mean, s | Worst | Seeds that miss |
|---|---|---|---|
| The release | 4.37 | 5.04 | 1 |
| The merge | 4.47 | 5.28 | 6 |
| Half a batch never waits for a beat | 4.60 | 5.31 | 7 |
| It always does (12 seeds) | 4.54 | 5.11 | 2 |
| Seats get entries only once they are marked (12) | 5.03 | 5.59 | 6 |
| No step takes an unmarked entry (12) | 4.56 | 5.20 | 1 |
| A long queue behind late steps is judged by what is attested, without waiting for a missed round | 4.22 | 4.61 | 0 |
| **The same, only if the queue is inherited and marks are late too** (12) | 4.16 | 4.41 | 0 |

So the release was close to the limit too. A trace showed why. All three replicas have narrow links, so the lead moves once in vain. The new leader then admits the usual rate for another second, at twice what its link carries, until a spend has missed a round. That wait exists so that a sick leader yields, and does not refuse spends to keep the lead. It has no point just after a move that did not help.

Asking only for an inherited queue was too wide. A sound leader that replaces a sick one inherits a queue as well, and `leader-starved` then refused up to 1% on two seeds of four. Its marks are not late.

The merge still certifies two points less there than the release, 71.5% against 73.3%. That was not traced.

### `gateway-surge-10x`

Five seconds after the flood, 0.92% were refused. Clients held those back themselves. A refusal sets a client's window to its open tries, and calm doubles it. A client with none open had a window of zero, which gained only one try a second. Its refusals had paid for many requests to be held back.

An empty window now rises to one in 2 s, and doubles from there. Twelve seeds then refuse nothing with either of two quicker forms, and eight with this one.

**It has a cost.** In `on-sale-in-four-sites`, the p99 from 10 s after the surge may be 1.6 s:

| An empty window | Mean of 8 seeds, s | Seeds that miss |
|---|---|---|
| Never doubles | 1.40 | None |
| Doubles all that it gains with time | 1.60 | 1, 2, 4 |
| **Rises to one, and doubles** | 1.48 | 3, 7 |

The release has 1.7 s or more on each of five seeds. Probably the stuck windows were holding back the polls of stubborn wallets, which go on for 15 s. That was not checked. The suite plays seed 1, so `-seeds 5` shows this miss, and that of `on-sale-on-one-machine` on seed 3, whose refusals took 253 ms on the merge.

## Two tests of the lead that passed by luck

**A leader behind a narrow link.** `TestASickLeaderCostsNobodyTheirSpend` allows a wait of 2.5 s, and most seeds of its world gave 2.50. The first guess was that the leader finds its slices late too slowly. A trace showed the lead moving in time, and the unmarked spends reaching the new leader 1.1 s later. The old one's word to send them again had queued behind its own full link. That word now takes the control lane, as refusals do, and twelve seeds give 1.8 to 2.1 s. It may overtake an acceptance, which the gateway still takes when it comes.

**`TestAMoveThatDidNotHelpIsNotRepeated` is still open.** It fails on 10 of 116 worlds, and in the release on 3 of 16. Three seats' links carry two thirds of the load, and the longest wait is usually six seconds or more. At seven rounds a follower takes the lead. In the one trace read, a round went on without steps that had flown for a second. The leader took twice that as the time of its next, and skipped two rounds that it would have made. Adding only a quarter of a round gave 5 of 116 and the same mean wait, which shows too little to keep. The cause is a queue of three seconds' work, which admission must bound.

## Measured with the fixes for losses

18a8f908 and the seventh release ran in turn, three times each, on 32 idle AMD cores: one shard of 20M leaves, three gateways, 90,000 spends a second for 12 s.

| | Servers' µs a spend | p99, ms |
|---|---|---|
| The seventh release | 227, 208, 211 | 1,812, 1,137, 1,114 |
| 18a8f908 | 188, 187, 191 | 1,111, 1,116, 1,137 |

That is 0.89, as the merge alone had given on another machine, so the fixes cost little here. But at this rate on one machine the seats are past their share of the disk, and [write little evidence ahead](evidence-on-disk.md). What that costs with a machine for each seat is not measured.

The same machine switched programs under 40,000 spends a second, three times over, beside a dead certifier, replica and gateway. Of 10.9 million spends none was refused, expired or unknown, and the p99 was 2.5 s in each run. One of the twelve steps left 3.085 s between two rounds, against a mark of 3. Its logs were not kept, so the cause is not known.
