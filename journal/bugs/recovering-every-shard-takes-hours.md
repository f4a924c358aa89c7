# Recovering every shard takes hours for a year of rounds

**Open. Found by** a model's review of the recovery, by calculation from a walk of 6,000 rounds.

**How it shows.** 3 to 9 hours for a year of rounds. With reads of 20 ms, the test below gives 3.2.

**Cause.** With no shard left, `recover` walks all the archived rounds, and a leader writes one object a round.

**Fix and cost.** The history shows no attempt.

**Test.** `TestOpenAYearOfRoundsIsReadInAnHour` (aac17cea) is expected to fail.
