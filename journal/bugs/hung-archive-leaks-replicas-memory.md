# Writes to a frozen archive piled up in replicas' memory

**Found by** the core's second tester (a model). The limit of two minutes on each call had caused it.

**How it showed.** With the archive's file system frozen, each replica held 21 MiB and two threads more every two minutes.

**Cause.** The kernel cannot interrupt such a call, so it is left behind with its data, and the lane then starts another.

**Fix.** A process counts the calls that it has left behind at each place. While two writes still hang, or 64 reads, it fails new ones of that kind at once.

**Test.** `TestOnlyAFewWritesThatHangAreLeftBehind`.

## The replica then archived nothing until it was restarted

**Found by** reading, by the model that made that fix. If the calls never end, as after a dead share is detached and another mounted there, the count never falls.

**Fix.** While calls are refused, a probe of the same kind goes out that holds no data. Once one ends, the earlier calls no longer count. Probes can hang too, so they are spaced by an eighth of the outage: about 120 in a year.

**Test.** `TestAShareThatIsMountedAnewIsUsedThoughOldCallsNeverEnd` failed before. No real share was tried.

**Cost.** An empty `probe.tmp` in the archive. A process that has left 32 writes or 1,024 reads behind for good, which takes 16 such outages, must still be restarted.
