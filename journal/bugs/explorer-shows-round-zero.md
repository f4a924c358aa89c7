# The explorer showed round 0, or "unreachable", at a gateway that had started alone

**Found by** a tester of the explorer (a model).

**Cause.** Such a gateway gives the genesis as its newest round, and the page printed it. Any status that failed was called unreachable. By reading, that is what happens once a certifier has been replaced, as the SDK then refuses round 0 as stale.

**Fix.** A new badge, *No news*, with dashes for what is not known. It is for a paused gateway that has seen no round or hears under three certifiers, and for one that serves the page's other data but no status.

**Test.** "a gateway that starts alone", in Chromium. Its second half mocks the failed status.

**Cost.** A new network shows no count of imported states until round 1. With five or more certifiers down the page says *No news*, not *Paused*: the gateway cannot tell that from being cut off.
