# A node never uses cores that are added while it runs

**Found by** a tester (a model), on real processes. It is still open, and no fix has been tried yet.

**How it shows.** Nodes start on one core, and are then given four. They stay at one thread under 8,000 spends a second.

**Cause.** `UseThreads` in `internal/sys/parallel` keeps the first `GOMAXPROCS` as its ceiling, and setting that turns off the runtime's own updates.

**Test.** `added-cores-are-never-used`, in `test/known`, is expected to fail.
