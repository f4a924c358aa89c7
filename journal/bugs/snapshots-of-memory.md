# Nodes that woke from a snapshot of memory asked nobody

**Found by** a model's reading of the guarantees, which admitted it.

**How it showed.** A script stops every process by a signal, runs a copy of their folders on for some rounds, ends that, and wakes the first ones. They certified a rival at once.

**Cause.** The nodes asked for later rounds only when their processes started.

**Fix.** A certifier or replica whose monotonic or wall clock jumps ten seconds forward asks again, as at a start, and its logic hears no peer meanwhile. In a running network that takes one round trip. If all have slept, they wait for every node and the archive. The clocks are read before each message, so a vote that was queued cannot slip through, and by a goroutine of their own, so a hung disk is not taken for sleep.

For a jump that no clock shows, each replica of shard 0 compares the archive's last round with the network's every ten seconds. A later or rival round stops the certifiers, but only afterwards. Nothing waits for that read.

**Tests.** `TestNodesThatWakeTogetherAskAgain`, `TestANodeThatWakesInARunningNetworkWaitsForNothing`, `TestARivalRoundInTheArchiveStopsARunningNetwork` and `TestOnlyALongSleepCounts`. The seeded `TestRoundsGoOnAfterAnyNodesWake` wakes the real logic in the midst of ballots. On real processes, the control of `snapshot-of-memory-with-no-jump-of-the-clock` in `test/known`.

**Cost.** If five certifiers and most of shard 0 are all suspended for ten seconds, or their clocks are all stepped forward that far, it counts as a full stop: a dead node or archive then holds the network. Ten seconds is a judgement. A real return to a snapshot takes longer, and with less, a network with one dead node would stop whenever its machines stalled together.

**What remains** is in [going back unseen](../going-back-unseen.md).
