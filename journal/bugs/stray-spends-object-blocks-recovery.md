# After a spell of slow writes, a whole archive could not recover its shard

**Found by** the archive's tester (a model).

**How it showed.** Each write took 7 s for a while. Afterwards `status` said `current`, while `archive check` and `recover` said that 11 subtrees could not be rebuilt.

**Cause.** A follower that stands in writes `spends/FIRST-LAST` with a later LAST, and loses the race for `leaves/FIRST`. At the end of a chain the reader took that spare object for a lost run, and guessed that its spends were of its last rounds. So leaves that it had already came again with wrong rounds, and an unstable sort chose between the two.

**Fix.** Two, of which each is enough when the archive has its rounds.
- [The guess is gone](recover-cannot-rebuild-a-quiet-shards-run.md), so a spare object gives the same leaves as the run beside it.
- A state that is listed twice keeps its first leaf, as in the tree.

I had meant to use a spare object only where the roots fail without it. That needs a second pass over the leaves, and still leaves a wrong guess when the object *is* needed.

**Test.** `TestTheSpendsOfAWriterThatLostItsRaceAddNothing`, also with later bases and with the rounds' objects lost.

**Cost.** A reader that meets such an object reads the rounds that it spans.
