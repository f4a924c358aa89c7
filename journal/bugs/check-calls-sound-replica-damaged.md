# `check` called a sound replica damaged

**Found by** the tester of a shard's core (a model).

**How it showed.** A follower that had been cut off from its peers failed `check` and `backup`, with the advice to move its data aside.

**Cause.** It had taken rounds from the certifiers, without subtree roots, and its leaves were at one of those. The check reported what it could not compare as damage.

**Fix.** It compares the leaves up to the newest round that has roots, and checks the checksums of the later ones. The node itself checks those at the next round with roots.

**Test.** `TestLeavesAtARoundWithoutRootsAreNotDamage`, which failed before.

**Cost.** A wrong leaf with a good checksum in those few rounds passes the check.
