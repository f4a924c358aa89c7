# After the loss of every disk, `recover` refused a busy network's archive for good

**Found by** [a reader of the manual](../reviews/a-newcomer-follows-the-manual.md#an-archive-that-ends-within-a-round) (a model), by reasoning. The tester of outcomes (a model) then showed it on real processes.

**How it showed.** Eight shards took 300 spends a second, and every node was killed and deleted. After an odd round the archive had that round's certificate without its leaves, so about half of all instants show it. `recover` exited with 1, and the only way on was a new network, in which no voucher is valid. It also refused a last round that was archived without its subtree roots.

**Cause.** The archive had no commit point. Any part of a round counted as the archive's end, and `recover` showed the certifiers the last certificate whether or not its leaves could be had. They never go back from a round that they have seen.

**Fix.** The commit point is the last round with its certificate and every shard's leaves (`Archive.LastWhole`). Certifiers are shown a later one only if its leaves can be found. `recover --give-up-after ROUND` must name that very round. It copies the archive up to there into a folder inside it, recovers from the copy, and publishes the copy's place with the restart. It then sends the later rounds' signed spends again, and lists those that cannot be certified. A round with no roots gets them from a pass over all the leaves.

| Option | Verdict |
|---|---|
| Write a round's parts as one object | Needs a commit across shards at every round, and still loses the rounds after the last |
| Waive the archive in the rollback guard | Every node would need the exception, and would write beside the other history's objects |
| Delete or move the archive's last objects | Needs the right to delete, and destroys the evidence |
| A new archive that refers to the old for early rounds | No copy, but a new stored format that every reader must know |
| **A copy, cut at the commit point** | Chosen. No check is waived, and no format changes |
| Put the copy beside the old place | That may be outside the share, the service's writable paths or the bucket's policy. So it goes inside |

The old place is not listed as a former archive, since later recoveries would take the other history's rounds from it.

**Cost.** The archive needs room for a second copy, and all of it passes through the operator's machine before the shards come back. The recovery above took 30 s, of which 20 s is the usual wait. Spends go again through a gateway, so the command needs a token where the gateways ask for one. One whose signed last round is too near is refused, and is listed. Nothing can force the replacement of a certifier, as that takes five operators' approval: the command ends by saying that the network is not safe without it.

**Tests.** `TestANetworkComesBackFromAnArchiveThatEndsWithinARound` and `TestALastRoundThatWasArchivedLateIsShownWithItsRoots` were expected failures. `TestTheSpendsOfARoundWithNoCertificateAreSentAgain`, `TestNoRoundIsShownWhoseLeavesCannotBeFound` and `TestABranchHasAllUpToItsRoundAndNothingLater` are new.

**Not tried.** Given-up rounds that hold a change of committee or the end of a split.
