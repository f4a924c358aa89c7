# A rotation can drop a logged split, or a recovery

**Open. Found by** the models that wrote [the rule for splits](../five-seats-confirm-a-roster.md#what-remains) and [the one for stored rounds](move-unchecked-after-a-full-stop.md), by reading. Unit tests show the rotation's choice, and nothing has played what follows.

**A split.** A thief's split is shown to a shard by five seats. Two of them hide it from the rotation, and a third is down. The shard may have logged it, and then waits until the same split is asked for: `TestOpenARotationKeepsASplitThatItsShardMayHaveLogged`. Counting a silent seat as listing it would close this, but one lying replica and the two liars could then split a shard at will.

**A recovery.** Another copy of the operator's folder recovered a shard. After a full stop, the five certifiers that answer have that roster and only earlier rounds, and no replica answers. The rotation takes the restart for one that never happened: `TestOpenARotationDropsNoRecoveryOnTheWordOfStoredRounds`. Waiting for running certifiers would let a thief's roster hold the rotation for good, and keeping the restart would let a thief wreck a shard. It could ask the operator. That was not built.
