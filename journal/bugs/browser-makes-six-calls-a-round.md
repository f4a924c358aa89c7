# Without TLS, a browser makes six calls a round

**Found by** a tester (a model), on real processes.

**How it shows.** A page calls `spend` 150 times at once, on the network that `keelstone up` makes. About 90 are certified, and the rest time out. Over TLS all are.

**Cause.** A browser has six HTTP/1.1 connections to a host. `sdk/ts/src/carriers/call.ts` makes one fetch for each call, and waits in it for the proof.

**Fix.** A page's spends [share a WebSocket](a-browser-resends-a-refused-spend.md#by-websocket).

**Test.** "a browser's spends share six connections", in `sdk/ts/test/browser.test.ts`, failed before. It models the connections.
