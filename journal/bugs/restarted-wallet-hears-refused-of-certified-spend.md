# A restarted wallet heard *refused* of a certified spend

**Found by** the tester of the clients' known limits, a model.

**How it showed.** `keelstone spend`, run again for a certified spend, exited with 5: once because the first run had used the last of
the token's quota, and once because the shard had lost two replicas. A lookup proved the spend both times.

**Cause, fix, tests and cost** are those of [the accepted spend](restarted-wallet-hears-refused-of-accepted-spend.md). Both
refusals are the gateway's own, so the outcome is now *unknown*. The SDKs do not look the state up for the caller: a wallet with no
quota left gets its proof from `lookup`.
