# `recover --shard 0` certified states twice while another shard was silent

**Found by** the tester of the first fixes to `recover` (a model).

**How it showed.** After a full stop, the certifiers, the gateway and the archive came back on a snapshot, shard 0 was lost, and shard 1's machines, with the newest disks, were not up yet. `recover --shard 0` succeeded, and 3 to 15 of 24 spent states were certified again to other payloads.

**Cause.** A certifier starts without hearing the replicas, because shard 0's replicas wait for everyone and no round is certified without them. `recover` takes their place as sequencer, and compared the committee only with whoever answered one survey.

**Fix.** Before each look at the certifiers, a recovery of shard 0 asks the question that a starting node asks (`ops/operator/recover_holders.go`). If three certifiers have seen a round since they started, it goes on. Otherwise it waits for every replica of the other shards, and refuses if one has a later round. `--without NAME` is the operator's word for a replica that is lost. It sets aside what that replica merely claims, and never a certified round.

A locked round used to count as reaching a holder's round, even if it could be passed over. Now only one that cannot does. A round that was certified is locked by three honest seats, so on their newest disks it always is one.

**Test.** `TestShardZeroIsNotRecoveredPastASilentReplicaAfterAFullStop`. The old command never named the replica, and restarted shard 0.

**Cost.** After a full stop, one dead replica of another shard holds a recovery of shard 0 until the operator names it. One that lies can do the same.

**What went wrong first.** The operator was not among those allowed to send that question, so nodes dropped it without a word, and the command said that no certifier answered. I took that for a fault of restarted nodes, as the two failures that I saw had restarts.

My test also took it that the new replicas would start without the dead one. They do only if three certifiers count the restart's round as a sign of life, which is a race. Otherwise they need `resume`, as at any cold start.
