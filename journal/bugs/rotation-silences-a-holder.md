# After a rotation, old copies ignored the running nodes that had joined since

**Found by** the tester of cold starts (a model).

**How it showed.** The folders were copied, a shard grew, and the operator's keys were rotated. The older nodes went back to the copy, and certified a state twice while the two new replicas ran and called.

**Cause.** [A caller whose key is refused](old-copies-hang-up-on-nodes-added-since.md) could show only its roster, and the old copies could not verify that.

**Fix.** It shows its newest round too, which needs no operator's key. A waiting node counts that as any holder's. A running one compares it with the network's history, so a late stranger stops a fork.

**Tests.** `TestAStrangersRoundCountsByItsSignatures` and `TestALateStrangerStopsAFork`.

**Cost.** Anyone who reaches a certifier's or replica's port can have it verify ten rounds a second, and can crowd out a true caller by that. Its message is decoded under the bounds for a certifier's.

**What no fix can reach** is in [going back unseen](../going-back-unseen.md).
