# A certifier that no replica reached stayed ready

**Found by** a tester (a model), on real processes.

**How it showed.** A firewall parted two certifiers from the replicas. After 30 s they passed `/readyz` and `status --require all`. One other certifier was stopped, as for an upgrade, and rounds stopped.

**Cause.** A round learned from a peer counted as being in touch, though it shows that rounds go on without this seat.

**Fix.** A seat is ready if a sequencer has lately been able to count on it, or if there are no rounds to miss. The sequencer's heartbeat counts if it hears five seats, this one among them, and this one hears every shard that the sequencer does. That also covers a cut in one direction, and a cut from one shard. A seat that its peers have shown to be bypassed stays unready in a later pause, and `status` says why.

**Not chosen.** Requiring a sequencer: with every replica down, all seven would be unready. Looking for its own vote in the certificates: a sound seat that is 100 ms away is never in them.

**Starts and repairs.** The old definition is now `CaughtUp`. The guard against going back, `operator replace`, and the wait for a moved certifier go by that, since each may be what brings the sequencer back. `certifier replace` takes a seat out, so it wants five others ready. The Kubernetes services already publish unready pods, which start in parallel.

**Tests.** `TestACertifierThatNoReplicaReachesIsNotReady`, `TestACertifierIsReadyOnlyWhileASequencerCanCountOnIt`, `TestACertifierStaysReadyWhenEveryReplicaStops` and `TestACertifierThatNoReplicaHearsIsNotReady`.

**Cost.** An optional field in the heartbeat, which is left out while all seats answer. A cut takes 8 to 10 s to show, with rounds of one second. A certifier that starts while no sequencer runs is ready 7 s later.
