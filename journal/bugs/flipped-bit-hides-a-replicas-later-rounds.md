# One flipped bit made a replica's later round count for nothing

**Found by** the tester of the core's known bugs (a model).

**How it showed.** All but one replica went back to a copy. That one had a flipped bit in its newest subtree roots, and so answered with the certificate alone. The others started at once, and certified states again.

**Cause.** A round without its roots cannot be built on, so it was dropped, and its sender still counted as heard. So did the sender of a later round that could not be verified, as with a damaged handover.

**Fix.** Such a round is a floor. A certifier votes for nothing below it, whether it is shown at the start or later, and a replica stands for no election until its log reaches that cut. Holding the nodes back would have been simpler, but would have stopped a sound network whose last round only the damaged replica had stored. With a floor, the committee may certify that locked round again. A later round that cannot be verified counts as no answer, which gives a liar nothing that silence does not.

**Tests.** `TestALaterRoundCountsWithoutItsSubtreeRoots` and `TestALaterRoundThatCannotBeVerifiedIsNoAnswer`.

**What failed.** My first floor was the zero header when there was none, which round 1 "contradicts". No new network could start, and I found that only on real processes, as I had not yet run the package's own tests.

**Cost.** None measured.
