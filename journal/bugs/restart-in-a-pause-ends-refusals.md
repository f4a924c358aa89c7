# With three certifiers down, a fourth's restart turns *refused* into *unknown*

**Open. Found by** a tester of the fixes, a model. It is a cost of [asking four certifiers](recovered-shards-old-leader-refuses-a-certified-spend.md) to vouch for a refusal.

**How it showed.** Three certifiers were killed, and a fourth was restarted or left down. From 20 rounds later until the pause ended, `keelstone spend` said
*unknown* of each new spend. None was logged, and with `--new` it still says *refused*.

**Cause.** A certifier that starts notes no mark until four peers have answered it, and only three can. That leaves three to vouch.

**Not fixed.** Going back to three would let one liar have a certified spend called *refused*, which is worse. With four down, the leader cannot tell the two apart.

**Tried.** A certifier that notes nothing now [says that it has heard a mark](long-pause-ends-refusals.md). With the restart, that passed in a test of a shard, and the script on real processes still failed.
A real node does not start its certifier, or open its marks, until five certifiers have said which round is the newest. Starting it on four would weaken the guard against old disks, and only to change the name of a refusal.

**Test.** `restart-in-a-pause-ends-refusals`, expected to fail.
