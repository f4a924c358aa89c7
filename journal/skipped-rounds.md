# Three failing seeds, and the rounds that a leader skips

## The problem

Three of 100,032 simulation seeds failed at 117731d: two needless expiries, and one run with 2 of 64 spends refused. We had guessed that one was a distant checker, that one was the check's miscount, and had not traced the third. All three guesses missed. We replayed each with `-messages`, and read one leader's agendas, steps and offers.

A leader that expects its step to be late for a round *skips* it: it offers that round nothing, and builds for a later one. That keeps a slow shard from losing the same work round after round. Each seed showed a way in which the skipping lost rounds that the shard could have made.

| Seed | What the messages showed | Change |
|---|---|---|
| 70000006 | The whole committee lost power for 3 s, and two steps were lost meanwhile. The leader took their 0.7 and 2.7 s for the time that a step needs. With the committee back, and attesting in 44 ms, it skipped two rounds. A partition then took the spend's last five | The times of the last steps are forgotten while five seats cannot be reached |
| 15070000020 | Certification took 1.5 s and rounds 0.5 s, so the open round was always overdue, and "expected to close at any moment". The next round's close therefore slid along with the clock, and its step never fell due. When the open round did close, the next was 0.15 s away by the grid, and was skipped in its turn. No step was taken for five rounds | The step after a skipped round starts at once |
| 9070300062 | A slice with five attestations was kept for a new ballot, but offered only in answer to a *repeated* agenda. The sequencer was cut off before it repeated one, and sealed the round without the slice | A kept slice is offered as soon as the leader enters the ballot |

## Each change by itself

On 117731d with one change applied:

| Change | 70000006 | 15070000020 | 9070300062 |
|---|---|---|---|
| Forget an outage | passes | fails | fails |
| Step at once after a skip | fails | passes | fails |
| Offer a kept slice | passes | fails | passes |
| All three | passes | passes | passes |

The third change also passes the first seed, but only by moving its messages: any change of timing takes a seed elsewhere. So each rule has a direct test as well (`TestStepsLostWhileTheCommitteeWasAwayCauseNoSkip`, `TestAStepFollowsASkippedRoundAtOnce`, `TestASliceThatIsKeptForANewBallotIsOfferedAtItsFirstAgenda`). 1,500 new seeds passed with all three.

## A fourth seed

A later sweep of 6,000 new seeds failed once, at 90000396. Three certifiers were down from 4.4 s to 6.6 s, three rounds closed meanwhile, and the shard was killed at 5.8 s for longer than the spend's deadline. It never had a committee to offer anything to, so this one was the check's fault. A round that closes with under five sound certifiers now counts as a chance only for a shard that lasts until it is certified. That still counts the rounds of 70000006. [A second reader](reviews/the-gateway-for-phones.md) checked it.

## What we did not do

For 70000006 the check could have excused a round that closes with no committee. That would have passed the seed, and hidden that the leader went on skipping after the committee was back. No check was changed for the three.

The second fault is the one that users would meet: slow certification is an ordinary event, and it needs only a step that takes about as long as a round.
