# A kept round with no roots stopped the network for good

**Found by** the simulation (seed 20000000133), in a run by the model that was mending the disks. I had made the bug a few minutes before, in [keeping rounds on disk](missing-idle-rounds-make-recover-refuse.md).

**How it showed.** With no archive, the sequencer died after a round was certified and before any replica had stored it. The power then failed everywhere. No round ever followed.

**Cause.** With no archive, certifiers had always kept rounds without their subtree roots. In memory that was harmless: they forgot the round, and it was certified again. From disk they gave it to the replicas as the newest, and nothing can be built on a round without roots.

**Fix.** Every round is kept whole.

**Test.** `TestARoundIsKeptWithItsRootsWithoutAnArchiveToo`.

**Cost.** Up to 40 MB on a certifier of a network with no archive.
