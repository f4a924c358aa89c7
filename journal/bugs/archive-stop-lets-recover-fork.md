# `archive stop` let `recover --backup` go on from old disks

**Found by** reading, by the model that made `recover` refuse an archive that it cannot read.

**How it would show.** Every node is on an old disk, and `recover` refuses because the archive is away or has later rounds. The operator runs `archive stop`, or sets an empty place, and gives an old backup. Nothing then remembers the later rounds.

**Cause.** Only the place that the roster names was asked. To stop archiving says nothing about whether the network has run since, but it had that effect.

**Fix.** `archive set` and `archive stop` note the place that they leave, and the newest round, in the operator's `former-archives.json`. After a full stop, a recovery of shard 0 reads the end of each such place, unless the certifiers have since got past that round. Later rounds there are a refusal. So is a place that cannot be read, until `--without PLACE` says that it is lost.

**Why not in the roster.** Rotation rebuilds rosters from several copies, and would have had to judge a list that a thief can extend. The operator's folder is where the command runs, and its backup takes the file.

**Test.** The second half of `TestNeitherARerunNorAStoppedArchiveLetsOldCertifiersGoOn`.

**Cost.** An operator who has lost the archive and shard 0 in a full stop must say so twice.

**Not covered.** Replicas that start cold read only the present place: to set another is the documented way to give one up. A place that was left from another copy of the operator's folder is not known to this one.
