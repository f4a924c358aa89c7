# The seats could miss a shard's last deadline

**Found by** a review (a model) of the fixes for losses, for a backlog. The other two cases were found by reading for this fix.

**How it showed.** Only in unit tests. A gateway takes a replica's "not pending" once rounds pass the last deadline that five seats know. If that is too early, a follower that lacks an entry denies an accepted spend.

**Cause.** The seats took it from the dues, which were made to hold rounds. `duesOf` left out the entries behind a backlog that could not meet its deadline, and a deadline that was followed by a new leader's earlier one. And a new leader's first mark has no dues, though a retry of an entry under it is accepted at once.

**Fix.** The dues always end with the latest deadline, with index 0 if it holds no round. After a mark with no dues, a seat takes ten rounds past its lock, as [after a restart](restarted-seats-leave-a-survivor-no-unspent.md).

**Tests.** Two cases of `TestDuesAskOfEachRoundOnlyWhatOneSliceCanBringIt`, and `TestAMarkWithNoDuesMayCoverAnyDeadlineSoFar`, failed before.

**Cost.** No message changes its form.

## A seat that has missed rounds

That fix still guessed. A seat that notes a mark with no dues, gets no later one, and has missed the last few rounds, names a deadline that is too early by those few. That matters beside two liars and two seats that missed the mark.

**Fix.** A new leader calls an inherited spend *accepted* only once five seats have noted a mark that came with dues. Any five that a gateway polls then include an honest one that was told the deadline. The leader sends that mark as soon as it has read its log, and a seat's answer already says which mark it is for.

**Test.** `TestAnInheritedSpendIsAcceptedOnlyOnceFiveSeatsKnowItsDeadline` failed before. It replaces `TestOpenASeatThatHasMissedRoundsNamesNoDeadlineTooEarly`, which asked the seat for a round that it had no way to know. No run of real processes has shown the bug.

**Cost.** After a change of leader, a retry of a logged spend hears *accepted* up to a round trip and a tick later. New spends wait for nothing.

**Wrong guess.** That the seat had to be fixed, by waiting for a round that is newer than the mark. It cannot tell a new round from one that was held up on its way.
