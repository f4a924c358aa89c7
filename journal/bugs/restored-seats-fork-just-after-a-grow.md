# Restored seats certified a rival just after a `grow`

**Found by** the tester of [the last fix of this kind](given-up-replicas-certify-a-rival.md) (a model), on real processes.

**How it showed.** A network had no archive, and two liars. One old replica and two honest seats were cut off as `grow` published its roster. The rest certified a spend, which both new replicas stored. Within 13 s the other three honest seats, two old replicas and the gateway were restored behind the cut. That side certified a rival, with no word from any operator.

**Cause.** Unsure seats counted beside unsure holders once every seat, holder and node had answered. But "every" came from a roster that had gone back. A recent round shows that no replica has been replaced, and not that none has been added.

**Fix.** That rule is deleted for replicas. `recover` kept it, [and forked too](recover-from-before-a-grow-forks.md). Three unsure seats now need a quorum of sure holders, which includes one that knew of the growth, or the word.

**Tests.** `TestThreeUnsureSeatsDoNotCountBesideUnsureHoldersThoughAllHaveAnswered` and `TestThreeWipedSeatsNeedOneWordBesideTwoRestartedHolders`. They replace three that required rounds there.

**Cost.** Three certifiers that lose their data while most candidates restart need one `resume --last-state`, however short the pause.

**Not chosen.** Having new replicas wait like moved ones. A split's would have had to wait too, which refuses their range for 20 s while two seats are down. The shard's log [needed that wait all the same](restored-seats-lose-spends-just-after-a-grow.md), and theme 85 now plays both.
