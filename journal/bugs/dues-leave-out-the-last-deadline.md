# The seats could miss a shard's last deadline

**Found by** a review (a model) of the fixes for losses, for a backlog. The other two cases were found by reading for this fix.

**How it showed.** Only in unit tests. A gateway takes a replica's "not pending" once rounds pass the last deadline that five seats know. If that is too early, a follower that lacks an entry denies an accepted spend.

**Cause.** The seats took it from the dues, which were made to hold rounds. `duesOf` left out the entries behind a backlog that could not meet its deadline, and a deadline that was followed by a new leader's earlier one. And a new leader's first mark has no dues, though a retry of an entry under it is accepted at once.

**Fix.** The dues always end with the latest deadline, with index 0 if it holds no round. After a mark with no dues, a seat takes ten rounds past its lock, as [after a restart](restarted-seats-leave-a-survivor-no-unspent.md).

**Tests.** Two cases of `TestDuesAskOfEachRoundOnlyWhatOneSliceCanBringIt`, and `TestAMarkWithNoDuesMayCoverAnyDeadlineSoFar`, failed before.

**Cost.** No message changes its form.

**Limit.** A seat that notes such a mark, gets no later one, and has missed the last few rounds, names a deadline that is too early by those few. That matters only beside two liars and two seats that missed the mark. It is open, and there was no time for a fix. `TestOpenASeatThatHasMissedRoundsNamesNoDeadlineTooEarly` shows the seat's part.
