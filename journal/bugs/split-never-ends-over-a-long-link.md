# A split never ended over a long link

**Found by** the tester of the operator's changes, a model.

**How it showed.** At 300 spends a second and 150 ms of round trip, the new replicas stayed five rounds behind, and the split waited for two.

**Cause.** They fetched each changed subtree with a request of its own, six at a time. 128 subtrees took 22 round trips.

**Fix.** A page may run on through up to 32 subtrees, so six requests cover them all. That number shrinks with
[the page's size](copy-never-ends-on-slow-link.md), since each subtree of an old round costs a pass over the disk.

**Test.** `TestABusyShardSplitsOverALongLink`. **Cost.** A page also scans the unchanged subtrees that lie between changed ones.

**Not taken.** Asking for all 128 at once: a replica reads eight pages at a time, and refuses the rest.
