# The advice to use `--force` for a lost folder destroyed another shard

**Found by** the tester (a model) who was given the first fixes to rotations and splits. [My fix](rotate-force-waits-for-a-dead-replica.md) had caused it.

**How it showed.** `rotate` advised `--force` for one dead replica of shard 0. That also shut out three willing replicas of shard 1 before they were copied, and exited with 0.

**Cause.** I hung a harmless waiver on a flag that also means a harmful one.

**Fix.** A lost folder needs no flag. The rotation waits 20 s for it and goes on, which is safe now that no stranger goes while it is needed.

**Test.** `TestARotationDoesWithoutALostFolder` never ended before. **Cost.** An operator who takes over 20 s to start such a node is no longer waited for at that step. It is listed as missing at the end.
