# An archive that was moved as the manual says lost signed spends

**Found by** the tester of the operator's tools, a model. It took no fault.

**How it showed.** Under load, 80 s passed between the copy and `archive set`. The command, `status` and `archive check` all passed, and the old place was deleted. The new one had a gap, at which every new mirror stopped.

**Cause.** Replicas completed a copy only from their logs, which the old place had let them trim.

**Fix.** `archive set` copies the runs and spends that the old place has gained, until a pass takes under 10 s. Only then does it change the roster, and afterwards it makes one more pass. It copies nothing past the network's own round, as an archive may be left because it has a dropped history.

**Tests.** `TestAMovedArchiveGetsTheSpendsThatCameAfterItWasCopied` failed before. `TestACopyGetsTheRunsAndSpendsThatItLacks` has copies that end in odd places.

**Cost.** Those spends pass through the operator's machine, a run at a time. If that is slower than the network, the command waits: copy again by a faster way, or give `archive stop` first. An old place that hangs costs 10 s.

**Limits.** An empty place gets no history, and neither does one whose original cannot be opened. The command says so.

## A shard that hears late

**Found by** reasoning about that fix. A shard that is cut off from the command goes on archiving to the old place, and trims its logs. A minute after the command's last pass, only the old place has those spends. Its replicas then marked a gap in the new one, which every check excused. `recover` filled such a gap only from the seats, which had let go.

**Fix.** A replica remembers the places that it has left. Where its log does not reach the chain's end, it continues the chain from those, at once and again before it marks a gap. If it has restarted, or cannot read them, the gap [is reported](checks-miss-what-no-listing-shows.md#gaps-and-the-chains-end), and `archive set` and `recover` fill it from `former-archives.json`. All three first compare the old place's rounds with the network's.

**Tests.** `TestAShardThatHearsLateOfAMoveLeavesNoGap`, `TestAGapThatAMoveLeftIsFilledFromTheFormerPlace` and `TestAGapInAMovedArchiveIsReportedAndFilledFromTheOldPlace` failed before.

**Cost.** If a copy is behind the logs and the old place hangs, the gap is marked up to four minutes later, and the logs are held meanwhile.

**A wrong guess.** The first draft copied whenever the new place had a base. An empty place has bases within seconds, so it would have fetched the whole history with the logs held. `TestAnArchiveThatBeginsEmptyGetsNoHistoryAndHasLostNothing` guards against that.

## An old place that is away for a moment

**Found by** the tester of the operator's tools, a model. The old place's S3 server restarted for 2.5 s as the command began. It went on without that place, and a second run added nothing.

**Cause.** It tried once to open the old place. The 10 s bounded only a hang.

**Fix.** It tries again until they are over. `TestAMovedArchiveGetsTheSpendsThatCameAfterItWasCopied` now has the old place away for 3 s, and failed before. An old place that is gone costs those 10 s.

The same tester killed the command once it had stored its roster, and ran it again 80 s later. The second run published the roster and copied nothing. The replicas now do that, as for a shard that hears late.

## Two mistakes in the filling of gaps

**Found by** the tester of the archive's fixes, a model.

A gap that ended in idle rounds kept a marker, since an idle shard writes no run to the old place. So an archive with every signed spend was called damaged. `archive set` now replaces a marker whose rounds added nothing to its shard: `TestAGapOfIdleRoundsIsClosed`. Judging that at each of the replicas' passes was not taken, as rounds without their roots need the other shards' runs read.

One damaged object in the old place ended the filling at every run. It is now passed over, and its rounds stay a gap. `TestAGapIsFilledPastADamagedRun` failed before.
