# Empty WebSocket fragments had no limit

**Found by** the clients' tester (a model).

**How it showed.** With no token, messages of a million empty fragments took 11 s of a gateway's processor in 25 s.

**Cause.** The read limit counts content, and the limit on probes counts whole messages. The library skips empty fragments without returning.

**Fix.** The socket has a credit of 128 KiB. Each byte read uses it, and each message, ping or pong gives back twice its size and 64 bytes. A bound for each message alone would still pass 100 large ones a second.

**Tests.** `TestAFloodOfEmptyFragmentsIsHungUpOn` fails without it. `TestSmallFragmentsAndPongsNeverEndAStream` guards the other side.

**Cost.** A client that keeps sending long messages in fragments of under six bytes is hung up on.
