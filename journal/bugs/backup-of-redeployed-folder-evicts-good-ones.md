# Backups of a folder that was deployed afresh pushed out the good ones

**Found by** the tester of the backup's fixes, a model.

**How it showed.** A replica's whole folder was lost and copied back from `init`'s. Two nights of the shipped unit replaced both good
backups with empty ones.

**Cause.** [The first fix](nightly-backup-of-empty-disk-evicts-good-ones.md) refused round 0 only if the file `has-run` was there, and
that lay on the lost disk. Not knowing was again taken for a new network.

**Fix.** A replica with no round is not backed up, whatever its folder says, unless the backup is for its keys. A node that is behind the
round in its `last-backup` stamp is refused too, which covers a `data/` put back from an old disk.

**Tests.** `TestAReplicaThatWasDeployedAfreshGivesNoBackup`, `TestADiskThatHasGoneBackIsNotBackedUp`.

**Cost.** The timer fails on a replica that has never run. After a whole network has gone back, the operator removes the stamp, as the
message says.

**What remained.** A whole folder that goes back, stamp and all: [fixed since](backup-of-a-folder-that-went-back.md).

**Not taken.** Refusing round 0 for every role: a certifier is rightly backed up once, before it starts.
