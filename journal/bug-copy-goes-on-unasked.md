# A copied network went on without the operator's word

**Open. Found by** `TestANetworkMovesWithItsDefaultArchive`, in one of three whole runs of the tests.

**How it showed.** A new network certified one spend, was killed, and was copied with its archive. After `archive set` the replicas should have waited for `resume`. They served.

**The cause is not known.** From reading, a node writes its first stamp in the background, and data with no stamp counts as no copy. So a kill just after
the first start may leave none. A race in `archive set` is not ruled out.

**Test.** That test reports this outcome as expected to fail, and fails by it with `-strict`. That is no fix, and none has been tried.
