# A replica with no manifest wrote over its leaves before it had a peer

**Found by** the fixer (a model) of [failed reads](../failed-reads.md), by reading.

**How it showed.** In the simulation, every replica's manifest read as zeros for ten seconds. The shard never served again, though the bytes came back.

**Cause.** With no manifest every block counted as free, and the replica at once stored the genesis and a new manifest.

**Fix.** It now treats every subtree as set aside. It starts from the genesis only if its log leads from there to its newest round. Otherwise it writes nothing until a source sends leaves, and opens the store again every 8 s.

**Test.** `TestLeavesOutliveAManifestThatReadsWronglyOnEveryReplica`.

**Cost.** Such a replica copies the imported leaves from a peer too, and not from its own file.

## The first subtree from a peer still freed them all

**Found by** the same fixer, by reasoning. `TestLeavesOutliveALostManifestAndACopyThatBreaksOff` showed it: after one subtree had come, the others were gone, though the manifest read well again.

**Fix.** The store keeps the lost manifest, under a name that has the data file's size, and uses no block below that size. Each opening tries that manifest again, and goes back to it if it reads well. The replica frees both once it has loaded a whole tree.

**Cost.** Such a replica needs room for both copies. One that lacks it no longer mends by itself: its operator must empty `data/`, once the shard's other replicas are seen to be sound.
