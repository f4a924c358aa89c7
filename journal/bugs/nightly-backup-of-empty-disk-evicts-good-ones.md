# The nightly backup replaced both good backups with empty ones

**Found by** the tester of backups (a model).

**How it showed.** A shard lost its disks. `backup` of a replica, running or stopped, exited with 0 and held no leaves. Two nights later both kept backups were empty.

**Cause.** An empty folder is consistent, and so is the genesis tree. Nothing asked whether the node had more before, or had caught up.

**Fix.** `backup` refuses a certifier or replica that has run but holds no round. It refuses a running replica that is held back, with that reason. A replica that has not caught up since it was made, wiped or restored must be ready if it runs, and if stopped must have leaves and a log that reach its newest round.

**Test.** `TestAReplicaThatLostItsDiskGivesNoBackup`.

**Cost.** A wiped node's keys and settings must be copied by hand until it has caught up.

**Passed over.** Refusing every replica that lags, or is not ready: the survivor of a lost shard is both, and its backup is what `recover` needs. So a replica on an old but whole disk is still backed up when stopped, at the round that it says.
