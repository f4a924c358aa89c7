# Followers whose disks hung took the lease

**Found by** the tester of rounds (a model).

**How it showed.** Two followers had hung disks when the sequencer was stopped. Each took over in turn, and no round came for 8 s.

**Cause.** A candidate compared its stored round with the one that it had heard of. The same job raises both.

**Fix.** A replica is not fit while that job has taken over two rounds' time.

**Test.** `TestACandidateWhoseDiskHangsLeavesTheLeaseToASoundOne`, and theme 79.

**Cost.** None.
