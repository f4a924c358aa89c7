# A browser behind a proxy stays on a dead connection

**Found by** a tester (a model), on real processes.

**How it shows.** A NAT forgets a page's connection. Chromium puts every fetch on it until its own ping fails, 20 s later, so the spend ends *unknown* at 15 s. The same page's stream is certified.

**Cause.** `checkOn` in `sdk/ts/src/carriers/call.ts` counts on its lookup taking another connection, which holds only in Node.

**Fix.** A page's spends [go by a WebSocket](a-browser-resends-a-refused-spend.md#by-websocket), which has a connection of its own. A lookup goes by one too once its fetch has left a probe unanswered.

**Tests.** "a browser's spend gets past a dead connection", and the same for a lookup, in `sdk/ts/test/browser.test.ts`, failed before. They model the connection.

**Limit.** `prove` and the reads of rounds have no form on a stream. They fail at their timeout until the browser has dropped the connection.
