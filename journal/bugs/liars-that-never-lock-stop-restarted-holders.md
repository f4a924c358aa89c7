# Liars that promised and never locked stopped rounds beside restarted holders

**Found by** the simulation's pinned seed 15314, after [the record's quorums](../the-records-quorums.md) changed. No release has it.

**How it showed.** Two seats lied, a third was restored, and every holder had restarted since the last round. The liars answered each ballot's opening and kept back their locks. Every node was up, and no round was ever certified again.

**Cause.** The fifth lock was the unsure seat's, which needs a quorum of sure holders. A holder became sure only through a certified round.

**Fix.** For a ballot's locks and commit votes, a holder need only remember every higher ballot that has read it. If five sure seats promised this ballot, no higher one had five promises when it opened, so none had read anybody. A holder that has run since that opening then counts as sure, for this ballot alone (`keptEveryPromise`).

**Test.** `TestRestartedHoldersMakeUpForAnUnsureLockOnceFiveSureSeatsHavePromised` and the seed fail without it. `TestHoldersThatRestartInABallotDoNotMakeUpForAnUnsureLock` fails if a holder's life is not checked.

**Cost.** None. Liars that are wholly silent still bring about [the wait that safety needs](../the-records-quorums.md#the-wait-that-safety-needs).

**Wrong guess.** That the seed was that wait, and needed stamps on the replicas' disks. Those would have let snapshots of the replicas pass for sure.
