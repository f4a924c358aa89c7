# Old disks spent states again whose leaves were in the archive

**Found by** the archive's tester (a model). A model's reading of the code added the last three causes.

**How it showed.** Shard 0 could not write to the archive while shard 1 could. Every node went back to a copy from that time, and the network started by itself and certified shard 1's archived states again.

**Causes.**

- A cold start read only `rounds/`. [The design had argued](../going-back.md) that leaves prove nothing without their round. They prove nothing to a client, but they are reason enough to wait.
- A damaged last object in `rounds/` read as "nothing later".
- One replica's word that it had read the archive freed the others. It might lie, or reach an older copy under the same path.
- An archive that had been read stood for any that a newer roster named.

**Fix.** Each replica reads the end of every chain itself, and again if the roster names another place. It waits while the archive has a trace of a round that no node has, or an end that cannot be read. The operator's word cannot waive such a trace, unless it is within three rounds: a replica that is lost may have archived a round that the others have only locked.

**Tests.** `TestLeavesInTheArchiveShowLaterRounds`, `TestDamagedRoundsInTheArchiveAreNotTakenForNone`, `TestEachReplicaReadsTheArchiveItself` and `TestAnArchiveThatWasSetSinceIsRead`.

**Cost.** After a full stop most of shard 0 must reach the archive, where one replica was enough. Each reads a few listings for every shard. Whoever can write to the archive can hold a cold start with a false object, as they could by deleting its label.
