# `rotate` shut out two silent followers that held the shard

**Found by** the tester (a model) who was given [the second form of the eviction rule](rotate-evicts-briefly-silent-holders.md), which had caused it. The release waited here.

**How it showed.** Another copy of the keys moved both followers. The operator's own leader later lost its disk, and the two were rebooting when `rotate` looked. Both were shut out at once, with the only copies.

**Cause.** I took "no stranger has led" for "no stranger holds anything that we lack". That needs the leader's disk, which I did not check. This is the third time that I guessed in this one rule.

**Fix.** Every displaced replica must have seen the newest cut itself. The same term is enough only if all of the shard's replicas were displaced and answer, so that the leader's folder is among them.

**Test.** `TestStrangersThatOnlyFollowedHaveServedToo`, whose first two cases fail under the old rule.

**Cost.** If a thief has replaced two of three with keys that nobody runs, and a round in flight moved the cut afterwards, the rotation needs `--force`. A leader's folder that was put back to an earlier copy of the same term still counted, until [the rule was deleted](rotate-guesses-that-strangers-never-served.md).
