# With three certifiers down, a fourth's restart turns *refused* into *unknown*

**Found by** a tester of the fixes, a model. It is a cost of [asking four certifiers](recovered-shards-old-leader-refuses-a-certified-spend.md) to vouch for a refusal.

**How it showed.** Three certifiers were killed, and a fourth was restarted or left down. From 20 rounds later until the pause ended, `keelstone spend` said
*unknown* of each new spend. None was logged, and with `--new` it still says *refused*.

**Cause.** A certifier that starts notes no mark until four peers have answered it, and only three can. That leaves three to vouch.

Reading for the fix showed that no restart is needed. A certifier's lease takes four others, so with three down, all the rest lose theirs after 20 s and note no mark. Every pause of over 40 s ended the refusals.

**Fix.** A certifier with no lease answers a mark with `Heard`, which notes nothing, and promises only to agree to no recovery for 20 rounds. It needs intact data, and grants from three other seats. Without those grants, the old instance of a certifier that has moved would vouch for ever, as a liar does.

Going back to three certifiers would have let one liar have a certified spend called *refused*.

**Tests.** Both cases of `TestALeaderVouchesForRefusalsForAsLongAsThreeCertifiersAreDown` failed before. `TestAMarkThatIsOnlyHeardPutsOffARestartUnlessTheShardIsGivenUp` covers the promise.

**Cost.** One new kind of message, which an earlier release ignores.

**Limit.** With four certifiers down, or three and a fourth on doubtful data, new spends still end *unknown* after 20 rounds. The leader gets the same messages as one that is cut off with two certifiers and a liar while its shard is recovered, so no rule can refuse in one case only.
