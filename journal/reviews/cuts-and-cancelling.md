# Review of signed cuts, failed attempts and cancelling

This is a second reading of [signed-cuts.md](../signed-cuts.md), [failed-attempts.md](../failed-attempts.md),
[cancelling-a-replacement.md](../cancelling-a-replacement.md) and [skipped-rounds.md](../skipped-rounds.md).

## What broke

Each test failed before its fix.

| Fault | Fix | Test |
|---|---|---|
| **A liar could climb past the clock, and block `recover`.** A certifier gave 2^20 terms of room above any mark that was past its own clock, and again above each mark made in that room. One step is 17 minutes of clock. A clock that is set back a second starts it, and by reading so does a start among faster peers. That certifier then honours no restart, and with two others away none is made | The room is counted from the first such mark, and grows by a term a millisecond | `TestALiarCannotClimbPastTheClockByWayOfASlowOne` |
| **A liar's cut could pass for the restart.** A move needs no mark, so a replica that counts as silent can still raise its cut's term between the plan and the new roster. A restart had "happened" once the term was reached, though the index was 2^32 short | It has happened once both are reached. Otherwise `recover` says to run it again, and the liar's key is gone by then | `TestARestartThatALiarsCutOvertookGivesWayToALaterOne` |
| **One liar's offer could fail every attempt of the network.** The sequencer held a term to its own date, and the voters to the header's, which is never before the parent's. When the clocks fell behind a cut's term, the sequencer saw room that the voters did not | The sequencer uses the header's date | `TestALiarsTermFailsNoAttemptWhenTheClocksFallBehindTheLastDate` |
| `certifier replace` with the sitting key asked for approvals, and said "handed over" | It says that there is nothing to replace | `TestReplacingAKeyByItselfClaimsNoHandover` |

For the first we also weighed giving no room above a mark within a day of the clock. A committee whose clocks were set back would then
grant no term until they had caught up. It was not built.

## What a round waits for

These are two runs each, on a machine with a load average over 200, so only the ratios say much.

| | As written | Now |
|---|---|---|
| The sequencer checks one offer | Five attestations, and then the move: 129 and 137 µs | One batch of six: 82 and 103 µs |
| It signs an agenda for each shard, at each close and seal | 38 and 44 µs each, so about 5 ms in a row for 128 shards | One goroutine for each 16 shards. Not measured |
| A voter checks 128 moves with different keys | One batch: 0.62 and 0.70 ms | The same |

## What held

- **A whole `recover` after the worst cut**, on real processes, for shard 0 and for another. The false round had leaves that no replica
  could replay, and they were kept. The new fault control `slice.far-cut` tells the lie.
- **A prepared round outlasts any change of roster**, by reading: voters judge only a new child, and never a ballot's base or its ancestors.
- **An upgrade with rounds in flight.** We killed a network of 117731d while four spends waited out a certify delay of 2.5 s. The new program
  came up with all four bound, and no attempt failed. This was done once, by hand.
- **Cancelling on many machines**, by the manual's steps (`TestCancellingAReplacementOnManyMachines`). We read the race with the handover, and found no third outcome.
- We read the timer's fix and the three changes to skipping, and found nothing.

The rigs, the rogue sequencer and the tamperer now sign their moves. That keeps them as strict as they were: unsigned, they would be
refused for the cut, and never reach the check that they are there to test.

## What is left

Any replica of shard 0 can send agendas in its own name that outrank the sequencer's, and so hold up the rounds. It can do as much by
claiming terms, which [the guarantees](../../docs/guarantees.md) say. A replica's own ceiling still gives new room above each entry that is
past its clock, but an entry needs a term that five certifiers have granted.
