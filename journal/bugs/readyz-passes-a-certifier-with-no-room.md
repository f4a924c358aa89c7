# `/readyz` passed on a certifier with no room for spends

**Found by** a tester (a model), on real processes.

**How it showed.** Two certifiers had 100 MiB free, so they attested nothing. `/readyz` gave 200 and `keelstone_node_ready` was 1. A third was stopped, and every spend was refused.

**Cause.** There were two definitions. The shortage was added to the status on its way to the gateways, and the probes asked another method. A checker had the same two.

**Fix.** The probes, the metric and the gateways all read `Status`, of every role. The same search found that a certifier or checker whose data's disk hangs stayed ready. A write that has taken 5 s now makes it unready.

**Tests.** `TestACertifierWithNoRoomForSpendsIsNotReady` and `TestACertifierWhoseDiskHangsIsNotReady`.

**Cost.** None to voting. [Starts and repairs do not wait for it](certifier-cut-from-the-replicas-stays-ready.md).
