# Tests were deleted with their bugs still there

**Found by** a model that read the tests' history.

**How it showed.** `TestASlowShardIsNotStarvedByShortRounds` went in bec395c, and `TestALimitedLinkRecoversWhenItsNearPhonesLeave` in e53da2f. The test of a full link asks for only a third of its capacity.

**Cause.** Each went with the rule that had made it pass.

**Fix.** Both are back with their first workloads and limits, and are expected to fail. With rounds of 100 ms, a shard that takes 1.2 s to build gets none of its spends into 195 rounds. When near phones leave a limited link, its rate falls from 1,603 a second to 64. The full link's test also asks for 90%, as for any other surge, and is expected to fail that: it serves 52 to 79%. Each says when it passes. The product is unchanged.

**Cost.** A few seconds of tests.

**Not done.** The full link's test is still unseeded. Its phones are goroutines that share the draws, so a seed alone would not fix a run. `bench` still holds back phones' fallbacks to HTTPS, and reports them as `held_back`.
