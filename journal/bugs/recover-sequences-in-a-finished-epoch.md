# `recover` never ended if the certifiers knew of a handover but not its round

**Found by** the simulation, in the 48th run of its restarts, after a change of mine had moved the seeds.

**How it showed.** Shard 0 was lost just after a handover whose announcement had reached only other shards' replicas. A lying certifier passed the handover on without its round. The command shut the old replicas out, and then opened ballots in the old epoch for ever.

**Cause.** A certifier that enters a new epoch drops its lock, so none had that round in any form, and the command asked only certifiers.

**Fix.** While it knows of a handover later than its newest round, the command asks the replicas too, and passes their round to the certifiers. Until then the look does not end, and says which round it waits for.

**Test.** That seed is among the simulation's regressions.

If no replica is left that has the round, it [comes from the archive or a backup](recover-waits-for-a-handovers-round.md).
