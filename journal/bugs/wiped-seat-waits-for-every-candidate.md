# Beside a wiped seat, one dead replica stopped every shard

**Found by** the tester of rounds (a model).

**How it showed.** Two seats and a follower of shard 2 were down, and a third seat was wiped. Shards 0 and 1 stopped too.

**Cause.** No holder could say that it had forgotten nothing, so the sequencer needed all of them.

**Fix.** A holder that has kept running since it saw a round through is [sure](../the-records-quorums.md), and a quorum of those is enough.

**Test.** `TestAnUnsureSeatCountsBesideAQuorumThatHasKeptRunning`, and theme 76.

**Cost.** Three optional fields in messages. A takeover opens a second ballot, two more round trips, if it reads a holder that has just started or a record that it lacked.
