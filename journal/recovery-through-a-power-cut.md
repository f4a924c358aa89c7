# Recovery through a power cut

**The problem.** With [the sequencer on a lease](a-sequencer-on-a-lease.md), 2 of 250 new seeds of the restart theme stopped for good. In both, the operator's command crashed as it announced the round that restarted a shard, and then every node lost power.

**Wrong guess: the operator's sequencer needs no record.** It announced a handover and then stored it. That left seats which knew of the new epoch, and nobody with the old one's last round (seed 13000600063). It now stores a handover first.

**Wrong guess: seats hear of a restart's round in the end.** Only the new replicas had it (seed 13000500054). They had marked entries, so seats no longer heeded the operator. And seats still awaited the restart, so they called no candidate. Paused seats now ask the replicas of a shard that awaits a restart for their newest round, and judge it as they would any announcement. Letting a candidate sequence instead was not tried: it could certify a round whose leaves are lost.
