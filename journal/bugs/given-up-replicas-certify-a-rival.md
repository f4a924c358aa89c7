# Replicas that were replaced could certify a rival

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
2. A replica with another's name keeps no record until five seats have known its key for 20 s, or six know it. Six leave the old side at most four.
3. An unsure seat with no fifth intact peer heeds no replica, for ballots, claims or marks, until a candidate says that a round got its commit votes in the last 16 s. Every node's answer does instead, and so does the operator's word.

Any round of the old side has the vote of an honest seat among the five that the new side needs. So the new side certifies nothing for 20 s after it. A seat that starts within 16 s of it has therefore forgotten no round of the new side.

The candidate times those 16 s from an answer of its own, which the sequencer had before it asked for the votes, and repeats afterwards. So a late message only shortens them.

**Test.** Themes 80 (`recover`) and 81 (`move`). Before, ten seeds of ten failed in each, 18 with a fork and two with two leaders of a term. `TestASeatHeedsTheOperatorOnlyLongAfterItsLastCommitVoteForAReplica` has the first rule, and `TestAWipedSeatBesideTwoDeadOnesNeedsTheWordAfterALongPause` the wait and its end.

**Cost.**

- A seat on other data that has no fifth intact peer, and starts over about 13 s after the last round, waits for the silent nodes or for `resume --last-state`. So it does if every candidate has restarted since that round.
- While two seats are silent, a moved replica counts for the record only after 20 s.
- Two new messages, and a field in three. No file changes.

## Limits

These are from reasoning.

- The old replicas' clocks must run, and at most a fifth slow. Both the monotonic and the wall clock would have to fail.
- The second rule is skipped by a replica that finds a promise in its record file, as after a move that brought the data along. The fork then needs the move, a round and both restores within 16 s.
- A moved replica can help to accept a spend before it may keep the record. If the seat and the other replica are restored behind the cut within those 16 s, that spend expires.

**Wrong guess.** That shutting out the old side's ballots was enough. The restored seat also granted its claims, so one term had two leaders.

**What failed.** At first a seat counted for the second rule once it had spoken. The tester of this change (a model) saw that it could be restored, vote on the old side, and come back. The 20 s now start again whenever fewer than five are present (`TestAMovedHolderWaitsAfreshOnceItsFifthSeatHasBeenAway`). A seat that does so after the new replica's first promise is not noticed. It needs `resume` to vote there, and a second restore within 16 s.

## What remains

**Open.** All three honest seats of a recovery can be restored behind the cut, with every other node that their roster names. Only the archive then stops them. If the network has none, or the recovery went on in another, they certify a rival beside the two liars: `TestOpenThreeRestoredSeatsDoNotReviveReplacedReplicas`. They see just what three restored seats see in a sound network. The only cure left is to ask for the operator's word whenever three seats return after a pause, though every node answers. It was not built.
