# A shard that came back during `recover` accepted spends, and was shut out

**Found by** a review of restarts, and shown on real processes by the core's tester (both models).

**How it showed.** A paused shard woke while `recover` wrote the new folders. It accepted some 500 spends, the roster then shut it out, and 4 to 16 of them were gone with no disk lost.

**Cause.** The last look only observed. Nothing kept the shard silent between that look and the roster's arrival.

**Fix.** The last look now comes after the roster is stored, and ends with five certifiers *suspending* the shard (`fence/suspension.go`). Each does so only if it has heard nothing of the shard for the whole silence, and syncs that before it says so. Three of the five are honest and note no more marks, and a spend needs five to be accepted. Only then is the roster published.

A suspension holds for one version of the roster, and no message lifts it. If the command refuses after it has asked for one, it publishes the same roster under the next version. A suspended certifier still counts the marks as heard, so a shard that returns in time is left alone.

**Ideas that I dropped.**
- *A message that lifts it.* A request that waits in a paused certifier's socket can arrive after the lifting, and the seat is then lost to that shard with no sign. Rosters already reach every node, in order.
- *A suspension that runs out.* The command can be paused between its check and its roster for longer than any lease.
- *Suspending before the folders are written.* It is as safe, but a command that is killed in those seconds would freeze a shard that comes back.

**My own bug.** At first a certifier reported just which shards were suspended. One that had missed a calling-off still reported the old suspension, was counted, and dropped it on getting the roster. The simulation's new check found that in the 134th run of its theme. The answer now names the roster's version.

**Tests.** `TestAShardThatReturnsAfterTheLastLookCanAcceptNothing`, `TestASuspensionUnderAnEarlierRosterDoesNotCount` and `TestASuspendedShardGetsNoMarkNotedUntilTheNextRoster`. The simulation's restarts take the last look, and fail if a shard that was given up can still get five notes. The planted bug `suspended-shard-marked` takes the rule out.

**Cost.** About half a second more. A command that is killed between the suspension and the roster leaves a returning shard unable to accept spends until it is run again, or any other change is made. The certifiers log that. Spends that the shard had accepted before it fell silent, and that no round took, are still dropped: the operator has said that their log is lost.
