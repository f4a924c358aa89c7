# A mirror never mended a damaged old round

**Found by** the clients' tester, a model.

**How it showed.** After one flipped bit in an old round, a mirror could not give that round or a consistency proof from it, through every restart. The archive had it, and the log said nothing.

**Cause.** It mended only as it started, and a start reads only the newest rounds. Damage that a client's question met was noted in memory, and forgotten at the exit.

**Fix.** While it serves, a mirror logs each round that is found damaged, and takes it from the archive again.

**Test.** `TestAMirrorMendsAnOldRoundWhileItServes`, which failed without the fix.

**Cost.** None. The question that meets the damage still fails, and a repeat is answered.
