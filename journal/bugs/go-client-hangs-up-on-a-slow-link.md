# The Go client hung up on an answer that was still arriving

**Found by** the clients' tester (a model), on real processes.

**How it showed.** At 64 kbit/s, a till's `Sync` of 60 vouchers always failed with "client connection lost". TypeScript's took 4 s.

**Cause.** The HTTP/2 library counts only whole frames as life. One of 16 KiB took over 2 s, and the ping's reply waited behind it.

**Fix.** The client drops a connection after the same 2 s without a byte (`carrier/watched.go`). The library's own limit is 30 s.

**Test.** `TestAnAnswerThatIsStillArrivingIsNotHungUpOn` failed before.

**Cost.** A timer is reset for each read. As in TypeScript, a read that takes over 4 s and two rounds is still given up.
