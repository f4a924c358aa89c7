# `rotate --force`, given for one shard, shut out another's willing replicas

**Found by** the tester of the fixes to the operator's commands (a model).

**How it showed.** The command advised `--force` for one lost folder of shard 0. With it, all three running replicas of shard 1, which a second copy of the operator's folder had added, were shut out within 7 s, before any was copied. Their certified states were then on no listed node.

**Cause.** One flag meant "do without nodes that keep the old key" and "skip every wait in every shard". An earlier change only took the advice away.

**Fix.** `--force` shuts out only a stranger that has been silent, or has refused the roster, for ten seconds on end. One that takes the roster is copied first. A thief's replica can take it and still give nothing, so `--abandon SHARD` gives up one named shard.

**Test.** `TestForceSparesAStrangerThatIsBeingCopied`.

**Cost.** Ten seconds for each shard with such strangers, and a second flag.

**Not covered.** With `--force`, a shard whose strangers are all down for longer than that loses them, though they might have come back. That is what the flag says.
