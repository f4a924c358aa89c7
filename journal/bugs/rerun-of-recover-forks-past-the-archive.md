# A second run of `recover` certified a round that the archive had

**Found by** the tester of the first fixes to `recover` (a model).

**How it showed.** The command was killed just after it published its roster, and the certifiers came back on snapshots. Run again, it had round 15 certified on a tree without 24 spends, though the archive had round 30.

**Cause.** The comparison with the archive was part of the look, which a run that resumes another skips. The step that certifies built on whatever round the certifiers had.

**Fix.** The check now sits where the harm is done: the operator's sequencer starts only once `restart.Config.Check` has passed the round that it would build on. A run that resumes hears [the same holders](recover-forks-past-a-silent-shard.md) first. The certifiers' own earlier answers count as a holder too, in case they go back while the command runs.

**Test.** The first half of `TestNeitherARerunNorAStoppedArchiveLetsOldCertifiersGoOn`. The old command went on to wait for its new replicas.

**Cost.** A second run reads the archive's end again. If it refuses, the old replicas stay shut out, and the same command carries on once the certifiers have their newest data.
