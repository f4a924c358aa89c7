# A true `resume` revived a moved certifier

**Found by** the second reader of the record's quorums (a model), on real processes.

**How it showed.** An approver was restored from before a certifier's move, where it heard the old site and no replica. Its operator said, truly, that no later round had been certified. It then gave the old instance its lease, and beside two liars a certified state was confirmed *unspent*.

**Cause.** The word ended the seat's doubt of moves, though it is only about rounds.

**Fix.** A resumed seat grants nothing until five peers, or a quorum of the candidates, know of no other move, or `recover` has spoken to it, and so shown it the operator's roster. A quorum stores each move before it is admitted, and no round is certified without one or the other.

**Test.** `TestTheOperatorsWordOnRoundsRevivesNoOldInstance`. `TestResumedSeatsGrantOnceAQuorumOfCandidatesAnswers` shows that the word still works.

**Cost.** If only five certifiers run, and they are resumed, they become ready only once a quorum of the candidates has started.

**Limit.** These nodes need not be sure, or a network that was restored whole could never start. So the old instance still revives if each of them has missed the move or been restored from before it. Copy the operator's `roster.json` into a restored folder first.

**What failed.** Asking only the candidates. In a network that is copied with its archive, those wait for `archive set`, and the certifiers never became ready.
