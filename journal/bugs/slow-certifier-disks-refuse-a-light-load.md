# Slow disks on three certifiers get a light load refused

**Found by** the core's tester (a model). It is open, and no fix was tried for lack of time.

**How it showed.** Three certifiers' syncs took 350 to 500 ms more, and two shards got 3,000 spends a second. From 22% to 74% were refused as *overloaded* for as long as that lasted, though rounds kept their pace and half the cores were idle. At 600 spends a second, at 200 ms, or with the same delay on the replicas instead, there was no lasting refusal. The machine was busy in every run.

**Cause.** This is a guess from reading `flow/window.go`. The window holds what is attested in 200 ms, though each step takes 0.5 to 1 s whatever its size. So it shrinks towards its least, 512 spends.

**Test.** `slow-certifier-disks-refuse-a-light-load`, which is expected to fail. It had 67% refused, and its control none.

**Fixed.** The guess was right. Seats now report their syncs, which count as distance, and the gateway no longer takes a slow shard for a full link. See [catching up](../catching-up.md), and the load scenarios `slow-seat-disks*`.
