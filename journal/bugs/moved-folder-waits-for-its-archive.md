# A default network does not start after a plain `mv`

**Found by** [a review of the testers' scripts](../reviews/the-testers-scripts.md). [The default archive](default-network-has-no-archive.md) caused it. It is still open.

**Cause.** The roster names the archive by its absolute path, and after a full stop a replica waits until it has read it.

**A failed attempt.** If the whole folder that held the archive was gone, a node used the `archive` beside its own folder. With that, `moved-folder-waits-for-its-archive` passed.
But these steps then certified one state to two payloads, on real processes:

1. Stop the network, `mv net net.old`, and `cp -a net.old net`, as one does to put it on a new disk.
2. Start `net`, give `resume --last-state`, spend, and stop.
3. Take `net` away, as an unmounted disk is, and start `net.old`.

Without the change the replicas wait for the archive, and the rival is not certified. So it was dropped.

**Why no cleverer test helps.** After step 3, `net.old` is exactly what a plain `mv` leaves, with the same files and stamps, and nothing is at the old path.
A relative place in the roster, a mark in the archive, or an `archive set` run by `up` would all start it. Only the operator knows which it is, and says so with [`archive set`](../../docs/tasks/move-a-folder.md).
