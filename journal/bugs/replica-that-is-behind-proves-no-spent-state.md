# A replica that may be behind proves no spent state

**Found by** the tester of the core (a model). **It is open.** The lookups are refused, and none is answered wrongly.

**How it showed.** With three certifiers down, each replica stalled or restarted once. Or a replica missed its shard's last entry, and then alone survived. Lookups of states that those replicas had as spent were refused, though the guarantees say that they are still proved.

**Cause.** `Prover.Lookup` sends a whole batch back unless five seats have shown that the replica is caught up, and it has the gateway's newest round. Only *unspent* needs either.

**What was tried.** No fix was built, as too little time was left to test one. From reading: such a replica should prove the spent states of a batch, and send back the rest. The gateway already takes a proof of a spent state from any round. It remains to check that clients with a minimum round do too.

**Tests,** both expected to fail: `restarted-replicas-prove-nothing-in-a-pause` and `replica-that-missed-an-entry-proves-nothing-alone`.
