# A gateway that missed a round ended its watchers' streams

**Found by** the gateway's tester, a model.

**How it showed.** After a pause of 8 s, up to 344 of 600 `WatchRounds` streams ended as over a limit.

**Cause.** Each fetched the missed rounds by itself, and a gateway has room for 256 fetches.

**Fix.** A watcher that finds no room waits a moment and asks again. It already holds a place as a stream, so that is bounded.

**Test.** `TestManyWatchersAllGetARoundThatTheGatewayMissed`. **Cost.** None, but each still fetches for itself.
