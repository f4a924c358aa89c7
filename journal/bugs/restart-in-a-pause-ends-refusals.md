# With three certifiers down, a fourth's restart turned *refused* into *unknown*

**Found by** a tester of the fixes, a model. It is a cost of [asking four certifiers](recovered-shards-old-leader-refuses-a-certified-spend.md) to vouch for a refusal.

**How it showed.** Three certifiers were killed, and a fourth was restarted or left down. From 20 rounds later until the pause ended, `keelstone spend` said
*unknown* of each new spend. None was logged, and with `--new` it still says *refused*.

**Cause.** A certifier that starts notes no mark until four peers have answered it, and only three can. That leaves three to vouch.

**What failed.** A certifier that notes nothing was made to [say that it has heard a mark](long-pause-ends-refusals.md). With the restart, that passed in a test of a shard, and the script on real processes still failed. A real node did not start its certifier until five had said which round is the newest.

**Wrong guess.** That starting it on four must weaken the guard against old disks. The guard is about votes, and there was already a way to hold those back after the start.

**Fix.** A certifier on intact data starts as soon as its peers show that the network has kept running. It votes and confirms nothing until five seats have answered, and is then told the newest round and locks as before.

**Test.** `TestASeatThatRestartsInAPauseHearsMarksAndVotesOnlyWithAFifth`. The script that showed the bug then passed.

**Cost.** None known.

## With four down

**Open.** A leader that hears three seats cannot tell this from a cut, behind which the other four and one liar have recovered its shard and certified the spend. Its word would then have a restored wallet told *refused* of a certified spend, which is worse. The gateway still refuses each request, none is logged, and a wallet that says that its spends are new hears *refused*. The same holds after a full stop from which only four return. `four-certifiers-down-end-refusals` is expected to fail.

We looked again once a spend that never left had become *refused* on the wallet's record alone. The same could be done for *no quorum*, or a leader could give a weaker word without the seats. Either would tell a wallet whose record is wrong *refused* of a certified spend, with no liar, where the guarantees say that this refusal has the shard's word. Turning such spends away as *busy* is the same change under another name. With no seat in reach, the outage and the cut give the leader the same messages, so no rule gives both. We kept the guarantee.
