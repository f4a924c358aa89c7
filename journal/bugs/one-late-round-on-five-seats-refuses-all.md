# On five seats, one late round made a shard refuse everything

**Found by** a run on four sites, in which the loss of two seats got 4,080 spends refused.

**Cause.** With five seats, each step waits for the slowest. Once a spend has missed a round, admission believes only what is being attested. That turned a queue of 1.4 rounds into a wait of 2.8, at which the rate is zero.

**Fix.** While just five seats answer, and outside a flood, that guess only holds the shard to its usual rate.

**What failed.** Applying it with any number of seats made two load scenarios miss a target.

**Test.** `TestOnFiveSeatsALateRoundRefusesNothingUntilTwoRoundsOfWorkWait` failed before. The run on many machines was not repeated.

**Cost.** A shard whose five seats really have slowed to half queues up to twice as much before it refuses.
