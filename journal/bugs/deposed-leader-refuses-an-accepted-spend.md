# A deposed leader refused a spend that its successor had accepted

**Found by** a tester, a model, after the fix for [restarted wallets](restarted-wallet-hears-refused-of-accepted-spend.md).

**How it showed.** A gateway and a shard's leader were cut off together. A new leader accepted a spend. Sent again at that gateway within a second, the spend was *refused*, with `not_logged`, and was then certified.

**Cause.** The old leader answered from its own log. The gateway took that for the shard's word if it had heard the followers in the last 1.5 s, and an election is quicker than that.

**Fix.** A leader holds back *no quorum*, *full* and *too late* until a majority of the shard has answered, in its term, a heartbeat that was sent after it looked. This is Raft's rule for
reads. No successor can have been elected before the look. If no such answer comes, the spend is sent back for the next leader.

**Tests.** `TestADeposedLeaderDoesNotRefuseASpendThatItsSuccessorHasAccepted` fails without it. See also `TestOnlyAnswersToLaterHeartbeatsConfirmALeader`. On real processes, all 50 repeats in five cuts were *unknown*.

**Cost.** Those refusals take a round trip to a follower, and two small messages to each follower for each batch. A leader with no majority gives none: its gateway refuses by itself once it has stepped down, up to 1.6 s later.

**Left.** A follower that voted for the successor, and came back on an older disk within that time, would confirm the old leader. The certifiers cannot be asked, since these refusals are for when they are away.

**Closed** by [the wallet's record of its sends](../record-of-sends.md), which needs no leader to be right: `TestAnOldLeadersWordGetsNoEarlierSendCalledRefused`.
