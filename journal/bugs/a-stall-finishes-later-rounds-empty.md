# After a stalled round, a leader finished later rounds empty

**Found by** the simulation, on seed 8107688: a spend expired though its shard had worked for four of its rounds.

**Cause.** A round stalled for 2 s while the seats still answered probes. The leader then expected as slow a step again, and gave up four rounds in advance.

**Fix.** The times of steps are forgotten in any outage, and not only while seats are silent.

**Test.** `TestStepsThatAStalledRoundHeldUpFinishNoLaterRoundEarly` failed before.

**Cost.** A leader whose steps really have slowed learns it again after the outage, and may miss a round meanwhile.
