# A late retry heard *expired* of a spend that was accepted again

**Found by** a tester of the fixes (a model), on real processes. Keeping unproved acceptances past their deadlines caused it. No release had it.

**How it showed.** A spend expired unseen at one gateway while its shard was down. The shard came back, accepted it again from another gateway, and died again. A plain HTTP retry at the first gateway heard *expired*, and the spend was then certified. The lookup that confirms an expiry was refused.

**Cause.** The retry went by the first acceptance. Only lookups were checked against the seats' marks.

**Fix.** Such a retry polls the seats as a lookup does. It hears *expired* only if five seats' marks rule out a later entry for its state. Otherwise it ends *unknown*. If the cut has passed its first entry, it waits out its time first.

**Test.** `TestALateRetryIsNotToldExpiredIfItsSpendMayBeLoggedAgain` failed before, with a proof and without.

**Cost.** A share in one poll for each such retry. If the shard logged anything after the deadline, the retry gets no proof of expiry until that is decided too.

**At first it was refused,** though the gateway knew of its acceptance and could not rule out a second. The simulation's rule `refused-but-maybe-logged` caught that, once an unrelated job had shifted a seed's timing. The test had required the refusal, and now requires *unknown*.
