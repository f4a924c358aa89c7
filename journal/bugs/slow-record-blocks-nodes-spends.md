# A slow record keeps a Node wallet's spends from being sent

**Found by** a tester (a model), on real processes.

**How it showed.** Each sync of the record takes 5 s, and a new wallet has its gateway by name. All 100 spends of a `spendAll` end *unknown*, unsent. Go's client has them certified.

**Cause.** `append` in `sdk/ts/src/sent.ts` syncs up to 16 files at once. That takes all four threads of Node's pool, and name lookups and WebCrypto need one.

**Fix.** The SDK runs at most three syncs at once, over all its folders. Every line is written before it waits for its turn, so other processes see it.

**Test.** "slow syncs of the record leave Node a thread", which failed without it.

**Cost.** A large batch takes six syncs' time, not four. Three syncs that hang stop the SDK's other syncs, as four did. Opens or writes that hang can still take every thread; that was not tried.
