# Seats whose disks were full held a round for only 20 s

**Found by** the core's tester (a model).

**How it showed.** Two certifiers were down, and a third's disk filled up for 45 s. No shard was down, but rounds went on after 20 s, and accepted spends expired.

**Cause.** A seat charges a [hold](../../docs/design/certification.md#the-hold) to the shard unless it knows that it cannot attest. It knew that of a sync that hangs, but not of a disk with no room, where no write is begun.

**Fix.** A checker is also stalled if it has no room for the shard's spends and under 256 MiB free, or a write has just found the disk full. A voter's own disk counts only if it checks for itself.

**Test.** `TestAWaitForSeatsThatCannotAttestCostsTheShardNothing`. In the tester's case on real processes, all 42 spends are now certified.

**Cost.** Three such seats pause every shard's rounds until one has room. All shards were refusing new spends as *full* by then.

**A shard at its own bound.** A shard may keep no more on a disk than is free there. One that has reached that bound with over 256 MiB free is still charged, or a leader that lies could fill its room and stop the network for good. An honest leader refuses spends 240 MiB before the bound. But another program that filled the disk moved the bound, and so took the room of spends that were accepted. A review found that by reasoning.

A shard now keeps those 240 MiB, counted from when it was last not short, for as long as the disk has 256 MiB free. `TestAcceptedSpendsKeepTheirRoomWhileTheDiskHasPlenty` fails without it. The cost is that each restart of a checker grants them again.
