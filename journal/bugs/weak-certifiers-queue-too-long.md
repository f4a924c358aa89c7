# Weak certifiers made spends wait too long

**Found by** the load scenario `weak-certifiers`, whose first seed began to miss when followers began to sign cuts, and was then listed as known.

**Cause.** The cosignatures only changed which seeds miss: six of twelve did, at up to 6.5 s against a target of 5.5. The leader judged its queue by its usual rate,
which is a peak that fades by a tenth a round. When the committee's capacity halved, it took twice the queue that it meant to, and refused nothing for over 3 s.

**Fix.** With a round's work waiting, the steps late and a round already missed, the queue is judged by what is being attested. The same twelve seeds then took 3.1 to 5.4 s, and the target is required again.

**Wrong guesses.** The traces showed rounds that were skipped on a doubled estimate. Not doubling it, not counting the slices that were built ahead, and
never skipping at all each left several seeds over 5.5 s.

**A bug of the fix.** At first it did not wait for a missed round, and took 3.2 to 4.3 s. But `sick-processor` then failed on two seeds of five: a sick leader refused
spends before it had been relieved, which made it look flooded, so it kept the lead. Asking for a longer queue, or for proofs that were in time, left one or two seeds of twelve failing. Now none does.

**Tests.** That scenario, and `TestALongQueueBehindLateStepsIsJudgedByWhatIsBeingAttested`.

**Cost.** A shard whose capacity falls starts to refuse sooner.
