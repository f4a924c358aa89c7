# The simulation called a round lost that the operator held

**Found by** the regression seed 13000000048, which failed once on a branch and passed again when the timing moved. A model traced it. The mistake was the simulation's, and not the product's.

**How it showed.** `certificate-lost`: "neither the archive, an honest certifier nor the operator has had round 9". With the seed's faults kept and 1 to 120 draws skipped at the start, 28 runs failed so.

**Cause.** The simulation stands in for the part of `recover` that completes the archive, and took rounds only from announcements and commits that had reached an honest certifier. Two of the runs were traced:

- A liar fetched the unannounced round from a replica, and passed it on in a `Latest`. The honest certifiers took it, and gave it to the operator.
- Only replicas had a handover's round, and the operator [fetched it from them](recover-sequences-in-a-finished-epoch.md).

In both the command's look ended with that round, which the real `recover` writes to the archive itself.

**Fix.** A round also counts once an honest certifier *sends* it in a `Latest` or `Knowledge`, or the look ends with it. To receive one of those is not enough, as a liar may have edited it.

**Test.** All 28 runs pass. The first half of the fix left one failing. The skipped draws were a throwaway patch, and no test in the project pins this. The planted bug `commit-without-certificates` is still caught.

**Cost.** None to the product. That seed no longer plays its own story, the hidden handover, with today's timing.
