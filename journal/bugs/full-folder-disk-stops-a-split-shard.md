# A sequencer that could not store a roster left a shard out for good

**Found by** the tester of the operator's changes (a model).

**How it showed.** The file system of the sequencer's folder was full, and its `data/` was on another. A split of shard 1 stopped that shard, with every node `ready`.

**Cause.** A roster is stored before it is used, and the failure was only logged. The rest is as in [a missed rotation](missed-rotation-stops-a-split-shard.md), and so are the fix, the tests and the cost. Here the node can verify the roster, so one offer of it is enough to make the node unready.

**It came back with the sequencer's lease.** Giving up shard 0's lead no longer gave up sequencing. Such a replica would not stand, but kept a lease that it had, so the split did not end, in five runs of five. No spend was hurt. The test of a missed rotation still passed, probably because its replica comes back as a leader and not as the sequencer. It now offers its lease: `TestASequencerThatCannotTakeTheRosterGivesWay`.
