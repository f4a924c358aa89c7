# A rival's gateway says not pending while the shard is down

**Found by** a tester (a model), on real processes. It is still open, and no fix has been tried yet.

**How it shows.** A spend is accepted at one gateway, a rival goes to another, and the shard is killed. The second gateway gives a confirmed *unspent* without pending, before the deadline. When the shard returns, the first spend is certified.

**Cause.** The shard's `admit` sends the rival's gateway an absence proof, and no word of the first spend. `carryForLookup` says pending only of the gateway's own spends, and `mayBePending` skips the seats' marks for a carried proof.

**Test.** `rivals-gateway-says-not-pending`, in `test/known`, is expected to fail.
