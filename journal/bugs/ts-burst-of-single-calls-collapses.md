# A burst of single calls collapsed the TypeScript client

**Found by** the tester of the clients (a model).

**How it showed.** Of 3,000 spends made together, most ended *unknown*.

**Cause.** Each took a socket and a key exchange. Timers then fired late with replies unread, the client took its own delay for silent gateways, and each new try cost as much again.

**Fix.** Beyond 32 calls under way, more go by HTTPS. A timer that is late lets the replies be read first. I first sent every call but one by HTTPS, as Go does, but an existing test wants twenty by datagram.

**Test.** "most of a burst of calls goes by HTTPS". Only the tester's script exercises the late timer.

**Cost.** None.
