# A rolling restart during an outage of the archive lost certified spends

**Found by** the core's tester (a model).

**How it showed.** Spends were certified while the archive was away. The certifiers were restarted one at a time, each with the leave of `status --require all`. A shard then lost its disks, and `recover` refused.

**Cause and fix.** The seats kept those spends [only in memory](power-cut-outruns-a-current-archive.md). They are now on disk, so a restart loses nothing and needs no guard.

**Test.** `TestEveryAttestedStepIsKeptUntilItIsArchived` cuts the checker's power before it asks.

**Cost.** That of the same fix.
