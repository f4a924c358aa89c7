# After a power cut, `status` said that a whole archive lagged by every round

**Found by** a tester (a model), on real processes. Every node was killed, and all but one replica started again. `status` said that the archive was behind by every round ever made, while `archive check` found it complete. That misleads just when the operator must decide on `resume`.

**Cause.** A replica that waits after a full stop has no archiver, and one that has just started has read nothing. Both reported round 0, and the gateway took "nothing known" for "nothing archived".

**Fix.** A replica's report says whether it has read the archive. If no replica of a shard has, the state is *unknown*, with the reason and the command that reads the archive itself. The lag metric of such a replica counts only the time since it began to look, so an archive that stays out of reach still pages.

**Test.** `TestAnArchiveThatNobodyHasReadYetDoesNotLag`.

**Cost.** An archive that cannot be reached since its replicas started is now *unknown*, not *lagging*.
