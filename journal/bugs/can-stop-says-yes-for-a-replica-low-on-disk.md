# `--can-stop` said yes for a needed replica that was low on disk

**Found by** the tester, a model, of the machines' service.

**How it showed.** One replica of three was dead, and another had 200 MiB free. `status` said, falsely, that no round was certified. `--can-stop` let the second be stopped, and then that was true.

**Cause.** The diagnosis took a node that is low on disk for one that is lost, and a lost node is no obstacle. But such a node goes on voting.

**Fix.** It counts as working, except among a shard's replicas, since [a shard that needs it takes no spends](roomy-leader-fills-its-followers.md). `--can-stop` neither relies on it nor takes it for lost. That goes for certifiers too.

Calling it merely slow was the other option. `status` would then have said that spends wait, when they are refused.

**Tests.** `TestWhatCanBeStopped` and `TestANeededReplicaThatIsLowOnDiskStopsSpendsAndNotRounds`.
