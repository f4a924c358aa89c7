# A browser heard *refused* of a spend that was then certified

**Found by** the clients' tester (a model), in Chromium.

**Cause.** A browser repeats a POST unseen. The second copy was refused in a pause, and the first arrived later. A page with its own `platform` also counted as Node.

**Fix.** Unless a platform says `sendsOnce`, a single call's refusal is *unknown*, and stays in the record.

**Test.** "where a fetch may be sent twice unseen, its refusal settles nothing" failed before.

**Cost.** Pages then heard *refused* only on streams, or of a forgery. In a pause that broke the promise that new requests are refused.

## By WebSocket

**Fix.** `carriers/page.ts` sends a page's single spends by a WebSocket that they share, and closes it soon after the last. If none opens within 2 s, the try goes by `fetch`. Whether a copy may remain is now noted for each try as it is sent, so one such try is enough to make a refusal *unknown*.

**Tests.** "a browser's spend is refused in a pause" failed before. Three more block the WebSocket, each in another way. The two tests that were expected to fail had a platform like Node's, and now have a browser's. In Chromium, on real processes, 150 spends at once were all certified, and three in a pause were *refused*.

**Cost.** A spend from a page takes a handshake of its own, which `prepare` does not save, one of its token's streams, and one more request of its rate. A token with a burst of 1 needs `calls: "https"`.

**Faults of the fix.** A tester (a model) found two in Chromium. Where a WebSocket opened and then passed nothing, every spend ended *unknown*. And it took the last of a device's two streams from the page's own list. So spends go by `fetch` for 30 s after a WebSocket fails, and while a list or a stream is open. They then have all of `fetch`'s limits again. `browser.test.ts` has each case.
