# `recover` waited for ever on a locked round whose leaves were gone

**Found by** reading ([restart.md](../restart.md)), and shown on real processes by the core's tester (a model).

**How it showed.** The power failed between a round's lock and its certificate, and shard 0's disks were destroyed. `recover` shut out the old replicas, and then waited for five certifiers that had not locked that round. All seven had.

**Cause.** A lock was on disk, and the leaves that it needs were in memory.

**Fix.** [They are synced before they are attested](power-cut-outruns-a-current-archive.md), so `recover` finds them and finishes the round.

**Test.** `TestEveryAttestedStepIsKeptUntilItIsArchived` asks for a slice that its leader gave up, and the simulation's theme of power cuts destroys shards under rounds that a few have locked.

**Cost.** That of the same fix.
