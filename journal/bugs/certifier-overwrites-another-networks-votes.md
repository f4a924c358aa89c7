# A certifier overwrote another network's votes

**Found by** a tester (a model) who replayed accidents that operators of similar systems have reported.

**How it showed.** Started on the volume of another network's certifier, it wrote over that one's votes and marks. It called itself ready, but did not count.

**Cause.** A round of another network failed its check, and was taken for damage.

**Fix.** The [owner's name](swapped-disks-lose-accepted-spends.md). An earlier release's disk is refused by the network of its stored round.

**Test.** `TestANodeRefusesAnothersDataAndChangesNothing`.

**Cost.** None.
