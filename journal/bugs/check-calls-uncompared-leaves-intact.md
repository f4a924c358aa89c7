# `check` called leaves intact that it had compared with nothing

**Found by** a review (a model) of [an earlier fix](check-passes-lost-subtree-roots.md).

**How it showed.** With `history/roots` zeroed in a folder of an earlier release, the verdict was *intact* and the exit code 0.

**Cause.** Such roots look like those that were never stored, which is no damage. `check` counted the subtrees as `uncompared`, and took "no damage found" for "intact".

**Fix.** The verdict is then *cannot tell*, with exit code 9.

**Test.** `TestZeroedRootsOfAnEarlierReleaseAreNotIntact`. It was written to ask for *damaged*, which would be as wrong for a sound replica whose rounds
came without roots, and the two folders can be equal. It now asks for *cannot tell*.

**Cost.** That sound replica gets *cannot tell* too, until its leaves are stored at a round that has roots.
