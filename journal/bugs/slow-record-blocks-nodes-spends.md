# A slow record keeps a Node wallet's spends from being sent

**Found by** a tester (a model), on real processes. It is still open, and no fix has been tried yet.

**How it shows.** Each sync of the record takes 5 s, and a new wallet has its gateway by name. All 100 spends of a `spendAll` end *unknown*, unsent. Go's client has them certified.

**Cause.** `append` in `sdk/ts/src/sent.ts` syncs up to 16 files at once. That takes all four threads of Node's pool, and name lookups and WebCrypto need one.

**Test.** "slow syncs of the record leave Node a thread", in `sdk/ts/test/open.test.ts`, is expected to fail. It counts the syncs that run at once.
