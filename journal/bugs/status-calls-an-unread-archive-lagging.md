# After a power cut, `status` said that a whole archive lagged by every round

**Found by** a tester (a model), on real processes. Every node was killed, and all but one replica started again. `status` said that the archive was behind by every round ever made, while `archive check` found it complete. That misleads just when the operator must decide on `resume`.

**Cause.** A replica that waits after a full stop has no archiver, and one that has just started has read nothing. Both reported round 0, and the gateway took "nothing known" for "nothing archived".

**Fix.** A replica's report says whether it has read the archive. If no replica of a shard has, the state is *unknown*, with the reason and the command that reads the archive itself. The lag metric of such a replica counts only the time since it began to look, so an archive that stays out of reach still pages.

**Test.** `TestAnArchiveThatNobodyHasReadYetDoesNotLag`.

**Cost.** An archive that cannot be reached since its replicas started is now *unknown*, not *lagging*.

## For a second after a crash

**Found by** the tester of the fixes for losses, a model: in three crashes of eight, `status` still said *lagging* by nearly every round.

**Cause.** A replica that replays its log reads the archive only up to its own old round, and reported that as the archive's.

**Fix.** It says that it has not read the archive until it has reached the newest round that it had at its start, or for 6 s after its replay.

**Wrong guess.** To end that as soon as a round seems to be lacking. A follower looks for the chain's end only once a second, so every round after its last look seems to be.

**Test.** `TestAReplicaThatReplaysItsLogDoesNotSayThatTheArchiveLacksThoseRounds`. **Cost.** An archive that does lag is *unknown* for those 6 s.
