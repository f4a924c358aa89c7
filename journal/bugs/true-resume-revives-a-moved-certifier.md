# A true `resume` revived a moved certifier

**Found by** the second reader of the record's quorums (a model), on real processes.

**How it showed.** An approver was restored from before a certifier's move, where it heard the old site and no replica. Its operator said, truly, that no later round had been certified. It then gave the old instance its lease, and beside two liars a certified state was confirmed *unspent*.

**Cause.** The word ended the seat's doubt of moves, though it is only about rounds.

**Fix.** A resumed seat grants nothing until five peers, or a quorum of the candidates, know of no other move, or `recover` has spoken to it, and so shown it the operator's roster. A quorum stores each move before it is admitted, and no round is certified without one or the other.

**Test.** `TestTheOperatorsWordOnRoundsRevivesNoOldInstance`. `TestResumedSeatsGrantOnceAQuorumOfCandidatesAnswers` shows that the word still works.

**Cost.** If only five certifiers run, and they are resumed, they become ready only once a quorum of the candidates has started.

**What failed.** Asking only the candidates. In a network that is copied with its archive, those wait for `archive set`, and the certifiers never became ready.

## When every node has forgotten

Those peers and candidates need not be sure, or a network that was restored whole could never start. So the old instance still revived if each had missed the move or been restored from before it.

No node can close that. A network that was restored whole, and one that was restored from just before a move, hold the same bytes and hear the same messages. Only the operator can tell them apart, and was asked only about rounds. The question now names the roster's version too, and the word states that no node has been moved or replaced since. `resume` prints that version, and the runbook has the operator compare it first. An operator who says so untruly still revives the old instance, as one who is wrong about rounds forks them.

**Test.** `TestThreeWipedSeatsNeedOneWordAfterALongPauseThoughEveryNodeAnswers` checks that the word names the roster.
