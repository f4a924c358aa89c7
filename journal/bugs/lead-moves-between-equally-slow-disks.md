# The lead moved between replicas whose disks were all slow

**Found by** the simulated load test `very-slow-disks`. Its one seed began to fail (2.73% expired or unknown, against at most 1%) when the seats began to write `data/kept`, which changes the order of a run's random draws. The fault is older: before that change 1 of 40 seeds failed, with 4.36%, and after it 3 of 40.

**How it showed.** Every sync of a shard took 1.5 s. The leader handed over because its work was late, the election took 8 s, and the clients that waited meanwhile ended *unknown*.

**Cause.** With such disks each replica falls three rounds behind by turns. The leader's lag counted over five pulses, but a follower's only at the instant of its report. So a follower that had just caught up looked 3 s better, against the policy's own rule that followers are judged at their recent worst.

**Fix.** A follower that lagged while its measured delay was 400 ms or more carries the same 3 s for the next 16 pulses. One that was behind for another reason, such as a restart, does not.

**Test.** `TestAFollowerThatIsSlowEnoughToLagIsJudgedAtItsRecentWorst`, and `very-slow-disks` unchanged. Over 48 seeds, moves for late work fell from 2 to none, and failures from 3 to 1.

**Cost.** A slow follower that has just caught up waits 16 pulses longer to be preferred.

**Not fixed.** One seed of the 48 still gives 1.7%. Followers take the lead unasked about 1.5 times a run, when a spend has waited seven rounds, which does not help when they are as slow. I did not trace that seed.

All 48 seeds have since passed, in one run.
