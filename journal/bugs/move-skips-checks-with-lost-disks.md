# `move` retired the last good replica while nodes waited

**Found by** the committee's tester (a model).

**How it showed.** After a power cut, two replicas of a shard that a split had made came back empty. `move` on the third was allowed, and the shard never served again.

**Cause, fix, test and cost** are those of [the other tester's find](move-unchecked-after-a-full-stop.md). The two reached one line from different sides: one moved replicas that were away, and one the replica that was there.
