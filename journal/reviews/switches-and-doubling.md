# A second reading of switches, doubling and the recovery's record

The reader wrote none of it. It covers the change of program, [the recovery's record](../a-recovery-keeps-the-record.md), [splits in turn](../doubling.md) and their calling off, packed rounds, paced polls, the shorter lease, extra rounds, and steps that overlap their marks.

No fork, lost spend or wrong answer was found. The worst finds lay where a new feature met an old one: `sudo`, and the rotation of the operator's keys.

## Finds

Each test or seed failed before its fix.

| Find | Fix | Shown by |
|---|---|---|
| `sudo keelstone upgrade stage` gave the node's user root. It asked a path whom to run the probe as, and that user could make the path a link to a folder of root's. It also copied whatever file the program had become a link to | The user comes from the open file, and the copy goes through package `sudo` | `TestStagingLendsTheNodesUserNoneOfRootsRights` |
| A stolen operator's key could name a release that no program has. Every command then refused for good, `recover` and `operator rotate` too. A rotation that came first kept that release | A rotation heeds only its own folder's release, and keeps none that its program cannot work with | `TestAThiefsReleaseDoesNotLockTheOperatorOut`, `TestARotationKeepsNoReleaseThatWouldRefuseTheOperatorsCommands` |
| The operator could keep a spare alive by asking, and switch to it after its program had been deleted, or staged anew with other bytes | A spare ends with its consent file | `TestASpareLastsOnlyAsLongAsItsConsent` |
| A freeze inside a tick, after the check for a sleep, gave "I kept running" a fresh date. A node that wakes sees no rounds, so it may leave with that word before its next tick | The date is read before the check | `TestASleepInTheMiddleOfATickDoesNotRenewANodesWord` |
| A rotation brought back the replicas of a split that was called off, if the folder had ever taken a roster from the nodes | The folder's own list drops them too | `TestARotationDoesNotBringBackASplitThatWasCalledOff` |
| The rollback guard did not see rounds behind a pointer, as in a holder's logged record | It follows pointers. The test fills every field of every message | `TestNoMessageTakesARoundPastTheRollbackGuard` |
| A replica that awaited its turn was ready before it had the newest round | It must have had that once | The check `ready-too-soon`, in 2 of 170 mixed seeds |

## Mixed storms

No theme has splits in turn beside a recovery or a switch. So doubling and calling off were added to themes 13 and 64, and duels, partitions and lost seats to theme 62, for 110, 30 and 100 seeds. These mixes were not kept, as they would change what the themes' recorded seeds play.

Two failures were the simulation's own. It halved a shard of one subtree. And it took a request for commit votes, which names no holders, to show that the record had left the replicas that were to go. It then dropped three holders beside a lost shard, and rounds stopped for good. The command waits for five locks that name their holders, and that run shows why it must.

## Suspicions that were wrong

- **Continuity from a disk.** It comes only over an inherited socket, lasts 10 s, and needs intact data within two rounds of it.
- **Two writers of one folder.** A spare only reads, starts after its predecessor has ended, and takes the same locks.
- **Two protocols that both certify.** Each needs five seats, a seat runs one program, and its lock binds both.
- **Votes that pass together and fail alone.** Both checks use one rule, and a round in doubt is checked again alone.
- **An unmarked step that is certified.** It is not offered or cosigned, and its overlay is used only for a certified cut of the same term and index.

## A third reading

Another reader took up what the second had left open, and read its fixes.

| Find | Fix | Shown by |
|---|---|---|
| A dropped shard could be born within the fault model, which froze its range | [The record names the roster](../doubling.md#seats-that-forget-the-calling-off) | `TestADroppedShardIsNotBornOfOldRosters` |
| Root ran the probe by its path if `programs/` was root's, and the owner of the folder above could swap that | Root runs the open file | `TestRootProbesOnlyTheFileThatItWrote` |
| Beside an unsure seat, `recover` waited for the replicas of every queued split | It skips those that can never have been candidates | `TestARecoveryWaitsForNoQueuedReplicaThatCanHaveNoRecord` |
| Only the simulation's copy of the wait between the two rosters was tested, and only chance tested a queued replica's readiness | Direct tests, with planted bugs | `TestACallingOffIsFinalOnlyOnceTheRecordHasMovedAndNamesIt`, `TestAReplicaThatAwaitsItsTurnIsReadyOnlyOnceItHasTheNewestRound` |

**A test that blamed the guard.** Seed 4 of `TestSnapshotsCertifyNothingThatOneHolderRemembers` certified round 16 twice. A trace showed that its announcement to the only holder was lost at 17.06 s, that the power went at 17.35 s, and that the holder's disk had round 15. The network went on from 15, so the guard kept all that any disk had. The test now excuses the last round, and only if its announcement to the holder was lost. It does not ask the guard or the disk, so a holder that is slow to store a round still fails it.

These were read, and not played. None was found unsafe.

- **The date of "I kept running".** A sleep before the check clears the word, and one after it leaves the old date. Both use the same 10 s.
- **A thief's release.** Only `operator rotate` ignores it, and a release that the folder itself signed still binds that.
- **Ignoring a lost leader.** It only drops messages, for 0.2 s, or 1 s after a claim. Terms and marks are untouched.
- **Releasing kept rounds.** `OfRounds` only takes receipts away, and comes from the same reading as their round.
- **Extra rounds.** Every promised deadline is in rounds. Only the SDKs count seconds, as below.

## Limits that remain

These come from reading, and were not played.

- Beyond the fault model a dropped shard can still be born. No successor may list it, but a rotation's roster does (`TestAShardThatWasBornAfterTheOperatorDroppedItIsListedAgain`).
- Beside an unsure seat, `recover` still waits for the replicas of a queued split among the first seven shards. One that never started is as silent as one that has the only copy of the record. It names them, and they must be started.
- The SDKs believe no expiry within six round lengths of a request. With three or four rounds in flight, an extra round can bring a true one sooner, which then ends *unknown*. A lower bound would give a lying gateway more room.
- The simulation plays its own copy of the wait between the two rosters, without the wait for the record's name. No theme aims at a seat that forgets a calling off.
