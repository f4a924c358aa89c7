# Mending one round wrote off its neighbours

**Found by** the fixer (a model) of [failed reads](../failed-reads.md), by reading.

**How it showed.** In a unit test, a block of the history could not be read for a while. Two of its rounds were mended from copies, and the rest were gone when reads came back.

**Cause.** To write a part of an unreadable block, the store first filled all of it with ones.

**Fix.** Copies wait in memory, where readers find them, until together they cover the block. They are then written at once.

**Test.** `TestMendingSomeRoundsOfAnUnreadableBlockCostsNoOther`.

**Wrong guess.** I took a block to be unreadable as a whole. The simulated disk gives the other sectors, so copies waited for neighbours that nobody would ever call damaged. `TestABadSectorAnywhereCostsOnlyItsBlock` caught that.

**Cost.** Two more reads for each mended round. Copies that are waiting are fetched again after a restart.

**Left.** [Appends](append-writes-off-an-unreadable-last-block.md) were fixed later. Writing a round's subtree roots can still cost its neighbour's, which makes that round thin.
