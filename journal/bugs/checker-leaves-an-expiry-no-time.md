# The checker left an expiry no time to reach its client

**Found by** `TestShardsThatLoseEveryDiskUnderLoadComeBackWithEveryProof`, in CI. The test was wrong.

**How it showed.** Twenty spends with one deadline broke the rule `unanswered`, though each client had heard *expired*.

**Cause.** The rule wanted the client told before the fourth round after the deadline closed. But that round may close at the instant
when the deadline's is certified, and it does when slow rounds catch up after a dead shard's hold. No answer can be that quick.
With syncs of 170 ms on every node, twenty spends broke the rule in the same way, and six with 200 ms. Each had a proved expiry 150 to 170 ms
after that close. With syncs of 0, 60, 150 and 250 ms, one run each passed. CI kept no record, so that its disk was slow is inferred.

**Fix.** A client that hears of the expiry also has three rounds' time from when any client first saw the deadline's round. Rounds at their
usual pace leave more than that, so the rule is then unchanged. A client that hears nothing gets no such time.

**Test.** `TestAnExpiryHasThreeRoundsOfTimeThoughRoundsCatchUp`, which failed without it.

**What failed.** The first form gave the time to every outcome. The doctored record "an expiry is never announced" caught that.
