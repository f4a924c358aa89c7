# One dead shard blocked a whole restore

**Found by** the clients' tester (a model), on real processes, in Go and TypeScript.

**How it showed.** With one shard of three down, a new phone restored none of 30 vouchers, though 21 could be proved.

**Cause.** A bundle fails whole, and the lookups stopped at the first failure. A deal with one leg on that shard kept all its vouchers locked past its last round, and a paid receipt's outputs waited for its inputs to be proved again.

**Fix.** A first pass takes a shard's first refusal, splits the list by the gateway's map of shards, and does the others. Then `Sync` waits for a state of each shard that it missed, and goes round again if one comes. A paid receipt's outputs are looked up directly.

**Test.** `TestADeadShardHoldsUpOnlyItsOwnVouchers`, and the seeded devices test in both languages. In TypeScript the refusals come from a stand-in for the client.

**Cost.** One `Status` call after a refusal. The map only orders the work, so a false one decides nothing.

**Not chosen.** Halving a failed bundle takes the client's 15 s at each step, and so does each group of single lookups.

**What failed.** At first the second pass waited for everything, so one brief refusal beside the dead shard brought the bug back. The devices test showed that, and its trigger: `Client.Shards` read the current gateway afresh at each try, so beside other calls it could ask a dead one twice, and the live one never.
