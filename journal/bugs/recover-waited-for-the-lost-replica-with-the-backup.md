# `recover --backup` waited for ever for the lost replica that had the backup

**Found by** the tester of full and lost disks (a model), on real processes.

**How it showed.** With no archive, the command was interrupted, and the new replica that got the backup lost its disk. The same command then waited for ever, and rounds stayed paused.

**Cause.** A rerun resumed if most new replicas had their keys. Only the first gets the backup, so the other two had nothing to load from.

**Fix.** If there are backups and a shard's first replica has lost its key, a rerun asks the certifiers. It starts over unless the shard has come back. To treat it as a different command would have made it refuse in that case.

**Left as it is.** On several machines, that folder is moved by hand, so its absence proves nothing. The command waits, and says to give a new `--hosts FILE`.

**Test.** `TestRecoverStartsOverIfTheReplicaThatGotTheBackupIsLost`, which failed before.
