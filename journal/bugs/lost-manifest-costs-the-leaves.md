# A replica with no manifest wrote over its leaves before it had a peer

**Found by** the fixer (a model) of [failed reads](../failed-reads.md), by reading.

**How it showed.** In the simulation, every replica's manifest read as zeros for ten seconds. The shard never served again, though the bytes came back.

**Cause.** With no manifest every block counted as free, and the replica at once stored the genesis and a new manifest.

**Fix.** It now treats every subtree as set aside. It starts from the genesis only if its log leads from there to its newest round. Otherwise it writes nothing until a source sends leaves, and opens the store again every 8 s.

**Test.** `TestLeavesOutliveAManifestThatReadsWronglyOnEveryReplica`.

**Cost.** Such a replica copies the imported leaves from a peer too, and not from its own file.

**Left.** The first subtree that a peer sends frees the whole file. To keep it until the last would need twice the disk, and a replica over half full could then never mend.
