# An archive that was moved as the manual says lost signed spends

**Found by** the tester of the operator's tools, a model. It took no fault.

**How it showed.** Under load, 80 s passed between the copy and `archive set`. The command, `status` and `archive check` all passed, and the old place was deleted. The new one had a gap, at which every new mirror stopped.

**Cause.** Replicas completed a copy only from their logs, which the old place had let them trim.

**Fix.** `archive set` copies the runs and spends that the old place has gained, until a pass takes under 10 s. Only then does it change the roster, and afterwards it makes one more pass. It copies nothing past the network's own round, as an archive may be left because it has a dropped history.

**Tests.** `TestAMovedArchiveGetsTheSpendsThatCameAfterItWasCopied` failed before. `TestACopyGetsTheRunsAndSpendsThatItLacks` has copies that end in odd places.

**Cost.** Those spends pass through the operator's machine, a run at a time. If that is slower than the network, the command waits: copy again by a faster way, or give `archive stop` first. An old place that hangs costs 10 s.

**Limits.** An empty place gets no history, and neither does one whose original cannot be opened. The command says so. A shard that is cut off from the command, and archives to the old place for over a minute after it, can still leave a gap. `TestOpenAShardThatHearsLateOfAMoveLeavesNoGap` shows the replicas' part of that, without the command, and is expected to fail. A fix would have them read the old place before they mark a gap. There was no time to try it.
