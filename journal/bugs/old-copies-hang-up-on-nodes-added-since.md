# Old copies hung up on the nodes that had joined since, and forked while those ran

**Found by** the tester of the core's known bugs (a model).

**How it showed.** A shard grew to five replicas after every folder had been copied. The older nodes went back to the copy. The two new replicas ran on with every round, and a state was certified twice within a second.

**Cause.** A key that the roster lacks is refused in the TLS handshake, before it can show a newer roster. So "all have answered" meant all of the old roster.

**Fix.** A node whose key is refused calls again, only to show its signed roster. Any key may do that if it claims a higher version, and gets no reply. A cold start lasts at least a second, in which a running node redials five times. That timer only lengthens the wait. An answer also counts only while the roster lists the key that gave it.

**Tests.** `TestANodeThatJoinedSinceShowsItsRoster`, `TestAStrangerMayOnlyShowANewerRoster`, `TestAColdStartListensForNodesThatJoinedSince` and `TestAnAnswerDoesNotOutliveItsKey`.

**Cost.** A second at each cold start. Strangers can have a node check about 25 rosters a second, and by doing so crowd out a true one.

**Not fixed.** A node that joined since and is down, or slower than that second, cannot be waited for: nothing on the old disks says that it exists. The archive covers that case. If it is heard later, it stops the fork.
