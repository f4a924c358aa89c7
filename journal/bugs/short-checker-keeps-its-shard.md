# A checker that was short of disk kept its shard, and a certifier that was short passed for ready

**Found by** testers (models).

**How it showed.** A seat's working checker had 200 MiB free, and its other checker was idle. With two more seats down, every spend was refused as *full*. And two certifiers with 10 MB free attested nothing, yet `status --require all` passed, so the operator stopped a third.

**Cause.** Leaders were told of a shortage, and counted the seat out. Neither the voter that shares out the shards nor the status looked at it.

**Fix.** A checker reports every shard that it lacks room for, its own or not, and a shard goes to one that has room if any does. Such a checker, or a certifier that checks for itself, tells the gateways that it is not ready, and why.

**Tests.** `TestAShardLeavesACheckerThatIsShortOfDiskUnlessAllAre` and `TestACertifierWithNoRoomForSpendsTellsTheGatewaysThatItIsNotReady`.

**Cost.** With an archive, `status --require all` fails while any such node has under 256 MiB to spare.

**What was left.** The node's own `/readyz` still passes. It goes on voting, and the guard against old disks watches only a node that is ready by that measure.
