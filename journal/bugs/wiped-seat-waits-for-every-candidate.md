# Beside a wiped seat, one dead replica stopped every shard

**Found by** the tester of rounds (a model).

**How it showed.** Two seats and a follower of shard 2 were down, and a third seat was wiped. Shards 0 and 1 stopped too.

**Cause.** No holder could say that it had forgotten nothing, so the sequencer needed all of them.

**Fix.** A holder that has kept running since it saw a round through is [sure](../the-records-quorums.md), and a quorum of those is enough, if most of their shards answer in full. The same shards' word lets the seat grant its peers' leases.

**Test.** `TestAnUnsureSeatCountsBesideAQuorumThatHasKeptRunning`, and theme 76.

**Cost.** Three optional fields in messages. A takeover opens a second ballot, two more round trips, if it reads a holder that has just started or a record that it lacked. The stopped shard can still hold the others' rounds once, for 20 s. With two shards, a dead replica of shard 0 [still stops both](../the-records-quorums.md#the-wait-that-safety-needs).

**Wrong guess.** The first theme ended after 10 s. A tester (a model) showed that rounds stopped again after 20 s, as the seat [granted no lease](restored-approver-revives-a-moved-certifier.md) without every candidate. The theme now outlasts a lease.
