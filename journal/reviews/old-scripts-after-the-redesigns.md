# Earlier bugs' scripts, and two eased tests

The scripts that once showed a bug were run again on dca3d364, after the chain of rosters, learners and joined machines had landed.

Of the 75 that concern the ledger, stopped networks, money, answers, hangs and the last release's open bugs, 70 were right. A design overrules the other five. None showed a regression.

## Scripts that a design overrules

| Script | It wants | Now | Covered by |
|---|---|---|---|
| `wiped-seat-and-one-dead-replica-stop-every-shard` | Rounds beside two dead seats and a wiped one | They [pause](../forgotten-answers.md), and the seat names the two that it waits for | `TestEveryMixOfSeatsWaitsOrKeepsTheLock` |
| `replaced-nodes-never-stop-after-a-rotation` | A replaced replica's process to exit | It stopped its work within 3 s. It stays, in case a thief took its name | `TestReplacedNodesStopThoughTheyHaveMissedARotation` |
| `rotate-shuts-out-only-copies-beside-an-old-leader` | `move` to retire a leader whose successor never ran | The leader stays until its learner has caught up, so the script cannot set its trap | `TestARotationKeepsSilentStrangersBesideALeaderThatHasGoneBack` |
| `hung-record-blocks-a-go-spend` | A spend to be certified beside a saved round that cannot be read | It [ends *unknown*](../waiting-for-the-saved-round.md) in time, with nothing sent | That entry's tests |
| `recover-forks-on-three-old-locks` | A spend to be certified behind its cut | It [did not run](the-last-check.md) on the seventh release either | `TestARecoveryWithNoHolderLeftNeedsFiveIntactSeats` |

## Scripts that needed a small change

Each is right once changed.

| Script | Change |
|---|---|
| `split-never-ends-over-a-long-link` | A moved replica's folder is now a learner's |
| `interrupted-recover-shuts-out-a-serving-shard` | It kills the command once that has stored its receipt, as there is no `pending` folder |
| `stray-spends-object-hangs-recovery` | It waits 90 s for its set-up, as [before](the-last-check.md) |

## The test of a false cut

It had required every spend that was not refused to be bound after the recovery, and was eased to pass over one that came after the false round. The first rule was wrong: that spend is in no round, and *unknown* promises nothing. But the eased test only assumed that. It now counts the leaves at the end, which would be one too many if a round had taken that spend and the recovery had lost it. It also requires that a refused spend's state is free.

## The simulated operator's `resume`

Beside two replayers, it resumed any seat in doubt that waited for two nodes or more, whichever they were, and at once. That would have hidden a seat that cannot rejoin beside sound peers. It now waits 3 s, and resumes no seat that waits for a sound node.
