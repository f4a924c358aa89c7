# A rescan went on after its client was closed

**Found by** the clients' tester, a model.

**How it showed.** A TypeScript program closed its client while a rescan waited for its second receipt. The scan went on, and said *admit*.

**Cause.** [An earlier fix](clients-timeout-admits-no-rescan.md) sends a receipt again after *unknown*, which is also what closing gives.
Closing ended the requests under way, and the scan was not one of them.

**Fix.** The whole scan now counts as a request of its client. In Go, `Close` only drops idle connections, and a context ends a scan.

**Test.** "closing its client ends a rescan that has passed a receipt".

**Cost.** None.
