# A replica that is behind hides a dead shard's proofs

**Found by** a tester (a model), on real processes. It is still open, and no fix has been tried yet.

**How it shows.** A follower is down while spends are accepted. The other two replicas die, and it returns. Every lookup of those states is refused, and so is a retry after the deadline. With the whole shard dead, each gets its proof.

**Cause.** `attendLookup` has the seats carry a proof only if the shard's pipe is closed. `followReaders` opens it for any replica that sends a status, even one that can answer nothing.

**Test.** `lagging-replica-hides-carried-proofs`, in `test/known`, is expected to fail.
