# A dead host whose name had gone made commands wait for ever

**Found by** the tester of the fixes to disks and links, a model. [The fix for a silent name server](silent-first-nameserver.md) caused it.

**How it showed.** `operator rotate` and `archive set` waited without end for a node whose name no longer resolved.

**Cause.** Commands know a node that is down by the type of the dial's error. I took the lookup out of the dial, and returned its error bare.

**Fix.** It is wrapped as the dialler did. **Test.** `TestAHostWithNoNameFailsAsADial`. **Cost.** None.
