# A gateway refused the retry of a spend that it held as accepted

**Found by** [a record of faults on real processes](../reviews/switches-prunes-and-forgetful-seats.md), by a model.

**How it showed.** A shard and the committee were down. A client sent its accepted spend again, and heard *refused*, for want of a quorum. The spend was later certified. Another client had just sent the same payment under another signature.

**Cause.** A shard accepts a payment under any of its signatures. A gateway kept one spend of each state for retries to join, and one claim for each state once its client had left. The second signature took both places, so the first one's retry looked new.

**Fix.** A spend that loses its place leaves a claim. A claim that loses its place is kept under a key made of the state and a hash of the spend's bytes.

**Not done.** Letting any spend with the same payload join. The gateway checks no signature, so a forgery would be told *accepted*.

**Test.** `TestTheRetryOfAnAcceptedSpendIsAnsweredThoughItsPaymentCameUnderOtherSignatures`, with three signatures.

**Cost.** One more hash for a spend whose state has a claim.
