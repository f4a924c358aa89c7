# Writes to a frozen archive piled up in replicas' memory

**Found by** the core's second tester (a model). The limit of two minutes on each call had caused it.

**How it showed.** With the archive's file system frozen, each replica held 21 MiB and two threads more every two minutes.

**Cause.** The kernel cannot interrupt such a call, so it is left behind with its data, and the lane then starts another.

**Fix.** A process counts the calls that it has left behind at each place. While two writes still hang, or 64 reads, it fails new ones of that kind at once.

**Test.** `TestOnlyAFewWritesThatHangAreLeftBehind`.

**Cost.** If those calls never end, as after a dead share was detached and another mounted there, the replica must be restarted. Its log says so.
