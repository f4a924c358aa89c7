# Replicas that were replaced could certify a rival

**All three rules below are gone.** A restored seat now rejoins through the chain, so it cannot lack a replacement: see [generations](../generations.md). The themes remain.

**Found by** the tester of the record's quorums (a model), on real processes. The sixth release has it too.

**How it showed.** A shard's replicas and two honest seats were cut off, and `recover` succeeded beside two liars. One of its honest seats was then restored from an earlier backup, behind the cut. That side certified a rival. So it did after a `move`, if one replica missed it and the other was restored too.

**Cause.** Only that seat's roster fenced the old replicas.

## What can tell

Behind the cut are four seats that call themselves intact, a restored one, and every replica that they know. A network with two dead seats and a wiped one shows the same. So one of these must give: a recovery on five seats, a wiped seat that counts beside two dead ones however late it comes, or safety.

| Option | Verdict |
|---|---|
| `recover` needs six seats, or the word that the old replicas are off | Two liars could hold up a recovery, and an operator who cannot reach a machine cannot know that it is off |
| The restored seat asks more nodes | All that it knows of, but two seats, can be behind the cut |
| It reads the archive | A network may have none, a recovery may go without it, and `move` writes nothing there |
| An unsure seat never counts beside two silent ones | Safe with no clock, but two liars could then stop the rounds whenever a seat loses its disk |
| **It counts only if it starts soon after the last round** | Chosen |

## Fix

A replacement takes time, and the old side can certify nothing in that time. `ballot/recent.go` has the three rules. With rounds of a second:

1. A seat heeds the operator only 20 s after its last commit vote for a replica. A recovery waited that long for the shard's silence already.
2. A replica with another's name keeps no record and no log until five seats have known its key for 20 s, or six know it. Six leave the old side at most four.
3. An unsure seat with no fifth intact peer heeds no replica, for ballots, claims or marks, until a candidate says that a round got its commit votes in the last 16 s. The operator's word does instead.

Any round of the old side has the vote of an honest seat among the five that the new side needs. So the new side certifies nothing for 20 s after it. A seat that starts within 16 s of it has therefore forgotten no round of the new side.

The candidate times those 16 s from an answer of its own, which the sequencer had before it asked for the votes, and repeats afterwards. So a late message only shortens them.

**Test.** Themes 80 (`recover`) and 81 (`move`). Before, ten seeds of ten failed in each, 18 with a fork and two with two leaders of a term. `TestASeatHeedsTheOperatorOnlyLongAfterItsLastCommitVoteForAReplica` has the first rule, and `TestAWipedSeatBesideTwoDeadOnesNeedsTheWordAfterALongPause` the wait and its end.

**Cost.**

- A seat on other data that has no fifth intact peer, and starts over about 13 s after the last round, waits for the silent nodes or for `resume --last-state`. So it does if every candidate has restarted since that round.
- While two seats are silent, a moved replica counts for the record only after 20 s.
- Two new messages, and a field in three. No file changes.

## Limits

The old replicas' clocks must run, and at most a fifth slow. Both the monotonic and the wall clock would have to fail.

**Wrong guess.** That shutting out the old side's ballots was enough. The restored seat also granted its claims, so one term had two leaders.

**What failed.** At first a seat counted for the second rule once it had spoken. The tester of this change (a model) saw that it could be restored, vote on the old side, and come back. The 20 s now start again whenever fewer than five are present (`TestAMovedHolderWaitsAfreshOnceItsFifthSeatHasBeenAway`). A seat that does so once the wait is over needs `resume` to vote there, which is [then untrue](true-resume-revives-a-moved-certifier.md#when-every-node-has-forgotten).

## The first fix left three ways open

Each was an exception that had been kept for availability. All three need two liars and the cut.

| Exception | What it allowed | Now | Test, which failed before |
|---|---|---|---|
| Every node's answer stood in for a recent round | All three honest seats of a recovery are restored behind the cut, with every other node that their roster names. They certified a rival unless the archive showed the recovery. Three restored approvers revived a moved certifier in the same way | Deleted | Theme 84, `TestReplacedReplicasDoNotVouchThatNobodyMovedThoughEveryOneAnswers` |
| A promise in the record file showed that its replica had waited | A move that brought the data along brought the old machine's promise | The file names the key that has waited | `TestAHolderThatMovedWithItsDataWaitsOnceLikeAnyOther` |
| Only the record waited | The moved replica helped to accept a spend, and the old side then passed its entry. This had been listed as an expiry, from reasoning. The simulation lost the spend on 5 seeds of 10 | The replica ignores its peers' log messages while it waits | `TestASpendThatAMovedReplicaHasJustAcceptedOutlastsTwoRestores` |

**Cost.**

- **Three certifiers that lose their data need one `resume --last-state`,** if they return over 13 s after the last round or after a full stop. The sixth release promised that they need no operator. That promise cannot stand beside the one on forks: in theme 84 the three see exactly what they see in a sound network.
- While two seats are silent, as after the loss of a site, a moved replica joins its shard only after 20 s.
- The record file gains an optional field. A replica that an earlier release moved waits once more, if only five seats answer it.

**Tests that changed.** Two required three wiped seats to go on unasked after a long pause. They now require the wait, and then rounds on one word. Two others, of the wait for the archive, now have a short pause and restarted holders, as only that still reaches the wait. The simulation gives the word only when the storm is over, and a seat has heard all seven and waits for nothing but two that are in doubt too, or lie that they are. So two liars can make one wiped seat need the word, as they already could by silence.

**What failed.** New seeds showed a waiting seat that named itself, as the sequencer took it for silent (39000100003). Two testers (models) who followed the runbook found that such a seat was *ready* for its first 5 s, and turned `resume` away. It now asks at once. One also thought the simulation's word a little loose, as it does not check that the pause was long. `TestThreeWipedSeatsGoOnAfterAShortPause` covers that.

**Not chosen.** Trusting the archive wherever the roster has one: a `move` writes nothing there, and a recovery may leave it. A stamp on `roster.json`: it would spare a seat whose `data/` alone was emptied, but no lost disk or restore.
