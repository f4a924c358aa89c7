# The explorer said that a working shard had no leader

**Found by** the tester of the gates' and the explorer's first fixes (a model).

**How it showed.** Its gateway was cut off from the replicas only, and the page's own round number went on rising.

**Cause.** The page gave what one gateway hears as a fact about the network.

**Fix.** It says that this gateway hears from no leader, and that spends cannot be certified through it.

**Test.** "with a shard down it is not live" expects the new words.

**Cost.** None.
