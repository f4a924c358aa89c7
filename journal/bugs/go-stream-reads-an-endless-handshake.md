# A Go stream read an endless handshake

**Found by** the clients' tester, a model.

**How it showed.** A lying gateway answered the WebSocket upgrade with a header that had no end. The client took 1.5 GiB in under 6 s, also with an honest gateway listed.

**Cause.** The WebSocket library reads the reply with no bound, and our limit on messages began only after it. Our own tunnel read a proxy's reply the same way.

**Fix.** A connection may deliver 1 MiB until its stream or tunnel is open.

**Test.** `TestAnEndlessHeaderIsNotReadWhole` read all 16 MiB from both before. **Cost.** None.
