# Replacements trusted a torn last run, and a certified spend was lost

**Found by** the tester of the fixes to recovery, a model. [My fix for a dead shard](dead-shard-keeps-a-certifier-in-office.md) had caused it.

**How it showed.** A shard lost its disks, and the store had torn its last run. All seven certifiers were replaced in turn, each with exit code 0, and `recover` then had no copy of that run.

**Cause.** The command read only the last run's header, in the place of replicas whose word means that they have read every run back.

**Fix.** It rebuilds the shard's leaves from the archive alone, as a recovery's rehearsal does, and compares them with the certified roots.

That also deleted a guess, that a gap at the chain's end is a loss, which the same tester showed to keep a certifier in office for a quiet shard.

**Test.** `TestARoundCountsAsArchivedOnlyIfItsLeavesCanBeReadBack`, which failed without the fix.

**Cost.** While a shard is down, a replacement after the first, or a checker's removal, reads all of that shard's leaves, at 72 bytes each. It refuses if the archive alone cannot rebuild the shard, even where the seats could not help.
