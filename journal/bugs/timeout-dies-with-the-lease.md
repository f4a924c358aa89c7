# A committee that was slower than the timeout certified nothing

**Found by** the tester of rounds (a model).

**How it showed.** Three seats' syncs took 0.55 of the timeout. The lease went round the candidates, and no round came in 50 s.

**Cause.** Failures lengthened the timeout only within one sequencer, and the first failure yields the lease.

**Fix.** A sequencer counts each term since the last certificate as a failure. It keeps the longer timeout until a round would have met the short one.

**Test.** `TestACommitteeThatIsSlowerThanTheTimeoutKeepsCertifying`, and theme 78.

**Cost.** After a duel, the winner's first attempt may take twice as long to fail. The timeout still grows only to double.
