# Recovering every shard took hours for a year of rounds

**Found by** a model's review of the recovery, by calculation from a walk of 6,000 rounds.

**How it shows.** 3 to 9 hours for a year of rounds. With reads of 20 ms, the test below gave 3.2.

**Cause.** With no shard left, `recover` walks all the archived rounds, and a leader writes one object a round.

**Fix.** The reader took 64 objects, and waited for all of them before it listed the next. It now keeps 512 requests in flight, and checks 64 rounds' votes at once. A packed round takes 27 µs of one core, which is 14 minutes a year. A whole recovery of a year was not run.

**Test.** `TestAYearOfRoundsIsReadInAnHour`, which counts the waits for 2,000 rounds, loose and pruned.
