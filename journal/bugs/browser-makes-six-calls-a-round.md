# Without TLS, a browser makes six calls a round

**Found by** a tester (a model), on real processes. It is still open, and no fix has been tried yet.

**How it shows.** A page calls `spend` 150 times at once, on the network that `keelstone up` makes. About 90 are certified, and the rest time out. Over TLS all are.

**Cause.** A browser has six HTTP/1.1 connections to a host. `sdk/ts/src/carriers/call.ts` makes one fetch for each call, and waits in it for the proof.

**Test.** "a browser's spends share six connections", in `sdk/ts/test/open.test.ts`, is expected to fail. It models the connections, and runs no browser.
