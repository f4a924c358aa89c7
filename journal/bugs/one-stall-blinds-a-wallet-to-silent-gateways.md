# One stall during a Hello blinded a wallet to silent gateways

**Found by** the tester of the clients (a model).

**How it showed.** The app was held up for 3.7 s once. Later that gateway fell silent, and a payment took 14 s. Both SDKs.

**Cause.** That Hello's round trip was kept with the key for up to a day.

**Fix.** A kept round trip counts as at most 500 ms. The same payment took 3 s.

**Test.** The trace "a stall during one Hello does not slow later requests", which both SDKs follow.

**Cost.** On a path that is slower than 750 ms, a request with a kept key is repeated once with no need.
