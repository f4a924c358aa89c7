# `rotate` shut out a shard's holders while their machines rebooted

**Found by** the tester (a model) who was given the first fixes to rotations and splits.

**How it showed.** Another copy of the keys had moved all three replicas, and one had died. The other two were silent for over 15 s. Both were shut out, and the dead one was kept.

**Cause.** The timer that [the first fix](rotate-shuts-out-every-copy.md) kept. I had written down that the one kept might not be the furthest on, and taken that as a price. It was a loss of certified states on a timer, with no `--force`.

**Fix.** No timer. A silent stranger goes without a ready majority only if strangers are shown never to have served: the shard's newest cut is of a term that every displaced replica of the operator's had already seen. That covers a thief who lists keys that nobody runs.

**Tests.** `TestARotationKeepsSilentStrangersThatHaveServed` and `TestAStrangerGoesOnlyIfItsShardCanDoWithoutIt`. The first passed on the old code as I first wrote it, since it looked one second after the timer and an eviction takes longer.

**Cost.** It takes `--force` to shut out silent strangers that have served, or that a thief has *added* until the operator's are a minority. A stranger that was elected, and fell silent before any of its cuts was certified, still counted as never having served, until [the rule was deleted](rotate-guesses-that-strangers-never-served.md).
