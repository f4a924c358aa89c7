# Two seats' disks from an earlier release are adopted if they are swapped

**Found by** the fixer (a model) who gave `data/` an owner. **It is open,** and `unnamed-disks-of-two-seats-are-adopted` shows it. Disks of another role, shard or network are refused.

**Why no fix was found.** I looked through what a certifier stores for anything of its own. `ballot` has the sequencer's ballot, a lock and a round, which carry certificates of five seats, and not the node's own vote. `fence` has replicas' claims and marks, and `handovers` has certified rounds. Two certifiers that heard the same messages store the same bytes, so no rule can refuse the swapped pair and accept the right one. A shard's replicas store the same leaves and entries, and the log's state has no vote in it. Nobody else has checked this argument.

To refuse all unnamed data would break the promise that a release's data opens. To count it as lost state would do that to all seven at the upgrade.

**What it can cost.** Each of the two may forget a promise that only it had made, so each counts as one of the two faults until it has heard its peers. The upgrade is a full stop, after which every node is heard, and the other disk is among them. Disks are named at their first start, so this can happen once.
