# A vanished client kept its streams

**Found by** the gateway's tester, a model.

**How it showed.** A phone lost its network while its `WatchRounds` over HTTP/1.1 waited for a later round. A minute on it still held both
of its streams, and could open no other.

**Cause.** Keep-alive is off, to save each phone a system call, and the kernel's other timeout acts only on bytes that were sent.

**Fix.** Keep-alive is turned on for a connection once it opens a stream.

**Test.** `TestAStreamsSocketIsProbed` checks the socket. Making a client vanish takes root, so only the tester's script did that.

**Cost.** One packet each way for every 5 s that a stream is silent.
