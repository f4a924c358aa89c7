# `check` called a replica intact whose log was cut short

**Found by** the tester who tried other systems' reported accidents (a model).

**How it showed.** A lone replica with half a segment passed `check` and `backup`, and never served again.

**Cause.** Nothing compared the log's end with the newest round's cut, or looked at a file's length.

**Fix.** Comparing is not enough by itself: a follower may store a round before its entries, and is sound. So the check reports `needs_peer`, and calls that damage only if there is no peer. It also names a segment that ends inside a block or a record, a missing `log/state`, and a history that once reached further.

**Test.** `TestALogThatDoesNotReachTheNewestRoundIsDamageWithoutAPeer` and `TestFilesThatAreCutShortOrGoneAreNamed`, which failed before.

**Cost.** None. With peers, a newest segment that is gone altogether still looks like lag, and shows only as `needs_peer`.
