# After a short pause, a gateway forgets a dead shard's accepted spends

**Found by** a tester (a model), on real processes. It is still open, and no fix has been tried yet.

**How it shows.** Spends are accepted, their shard is killed, and three certifiers stall for 3 s. The calls end *unknown*. The same gateway then says *unspent* without pending, and refuses the retries, though the seats could carry their proofs.

**Cause.** `attendAccepted` in `internal/gateway/dispatch` ends a spend once the gateway is out of touch and no replica answers. `finish` keeps a claim only for a certified spend, so a poll or a retry finds nothing.

**Test.** `gateway-forgets-what-it-accepted`, in `test/known`, is expected to fail.
