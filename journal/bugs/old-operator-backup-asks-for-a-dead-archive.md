# `recover` from an old backup of the operator's folder asks for an archive that was left long ago

**Found by** a tester, a model. [Reading former archives](archive-stop-lets-recover-fork.md) caused it. It is still open.

**How it shows.** The archive was moved, and its old place deleted. After a full stop, `recover --shard 0` from a folder that missed the move refuses, until `--without` names that place.

**Cause.** Such a folder learns that the place was left, but not in which round. So it cannot show that the network has gone on since.

**A failed attempt.** A former place that cannot be read was passed over if the present archive reached the certifiers' round. With that, `old-operator-backup-makes-recover-ask-for-a-dead-archive` passed.
But these steps then certified one state to two payloads, on real processes:

1. Stop the network, and copy the nodes and the archive. Start it, spend, and stop.
2. Put the old nodes back, without their stamps so that they pass for a disk's snapshot, and without shard 0. Take the archive away.
3. `archive set` the old copy of the archive, restore the operator's folder, and `recover --shard 0`.

Without the change `recover` refuses. So it was dropped.

**What a fix needs.** The two cases differ only in whether rounds were certified after the place was left. The lost folder recorded that, and the roster does not. To put it there would change a signed format. A second look found no other witness: no round, mark or lock names the roster that it was made under, and a node's own `roster.json` is the new one in both cases.
