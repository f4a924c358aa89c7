# `recover` refused the only copy of a shard, because a learner had it

**Found by** the tester of the operator's tools (a model), on real processes.

**How it showed.** With no archive, three replicas lost their disks while a learner was level with them. `check` called the learner intact and `backup` saved it, but `recover --backup` refused the file. The seats promote no learner unless an old replica stays, so rounds stopped for good.

**Cause.** The command took a backup only if its node's name was a replica's. The name proves nothing: every backup's leaves are compared with the certified roots anyway.

**Fix.** It takes a learner's too. One that has not caught up fails that comparison, as a stale replica's does.

**Left as it is.** A running learner has no feed for backups. `backup` blamed the operator's folder for that, and now says to stop the learner first.

**Test.** `TestAShardIsRecoveredFromALearnerThatAloneOutlivedIt`, which failed before.
