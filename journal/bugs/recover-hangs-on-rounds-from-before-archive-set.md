# `recover` never ended if the archive had lost rounds from before it was set

**Found by** the archive's tester (a model).

**How it showed.** The restart was certified, the new replicas stayed at round 0, and the command waited without end.

**Cause.** Another case of two paths. Certifiers keep rounds without their roots while there is no archive. The command was content with those, and a new replica is not.

**Fix.** When shard 0 is lost, the command reads the rounds from the archive as a replica does, and [stages](stray-spends-object-hangs-recovery.md) each object that is missing or damaged. So the replicas need no certifier. An object that is whole but fails verification is not replaced, since it may show a fork: the command refuses, and names it.

**Test.** `TestRoundsThatOnlyCertifiersHaveAreWrittenToTheArchive`.

**Cost.** The operator must move such an object away before the command goes on.
