# A browser behind a proxy stays on a dead connection

**Found by** a tester (a model), on real processes. It is still open, and no fix has been tried yet.

**How it shows.** A NAT forgets a page's connection. Chromium puts every fetch on it until its own ping fails, 20 s later, so the spend ends *unknown* at 15 s. The same page's stream is certified.

**Cause.** `checkOn` in `sdk/ts/src/carriers/call.ts` counts on its lookup taking another connection, which holds only in Node.

**Test.** "a browser's spend gets past a dead connection", in `sdk/ts/test/open.test.ts`, is expected to fail. It models the connection, and runs no browser.
