# `check` passed a replica whose subtree roots were lost

**Found by** testers of `check` (models). With `history/roots` zeroed, cut or deleted, the verdict was *intact*, though no leaf had been compared with anything.

**Cause.** A round from the certifiers is rightly stored without roots, so a blank slot proved nothing.

**Fix.** `rounds.synced` also notes the newest unbroken stretch of slots that were stored. A slot in it that is not right is damage, and so is a missing file.

**Test.** `TestRootsThatAreZeroedCutOrGoneAreNamed`.

**Cost.** One more unsynced write of 24 bytes for each round that changes the tree.

**Left.** Roots that an earlier release stored have no note, and neither has a restored backup of a running replica, until the next spend. `check` then says, as before, that the leaves were checked only by their checksums.
