# A rival's gateway says not pending while the shard is down

**Found by** a tester (a model), on real processes.

**How it showed.** A spend is accepted at one gateway, a rival goes to another, and the shard is killed. The second gateway gives a confirmed *unspent* without pending, before the deadline. When the shard returns, the first spend is certified.

**Cause.** The shard's `admit` sends the rival's gateway an absence proof, and no word of the first spend. `carryForLookup` says pending only of the gateway's own spends, and `mayBePending` skips the seats' marks for a carried proof.

**Fix.** Every "not pending" is checked against the seats' marks. A carried proof accounts for the log up to its round's cut. So does the proof that a poll gets from the spend which it joined.

By itself, that would hold each confirmation of an expiry until the whole shard's last deadline, which can be longer than an SDK waits. But a log takes a second spend of a state only after its first has expired, so the second's deadline is ten rounds later. The gateway that took the first therefore needs only five seats that know of no deadline so late.

**Tests.** `TestACarriedProofIsNotCalledNotPendingBeforeTheShardsLastDeadline`, `TestAnExpiryIsConfirmedAtOnceUnlessTheStateMayHaveBeenLoggedAgain` and `TestAPollThatWaitsForAnExpiryGoesByTheSeatsMarksToo` failed before. The simulation and the fault harness had excused carried proofs, dead shards and lost logs, and no longer do.

**Cost.** If a shard dies with undecided entries, a gateway that took only a rival refuses *unspent* until their last deadline: at most ten rounds.

**Limits.** A mirror asks no seats, so it never says pending. The simulation still excuses a mark that six seats have lost to snapshots, which is outside the fault model: five of them then deny it in good faith.
