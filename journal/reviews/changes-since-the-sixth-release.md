# A second reading of the changes since the sixth release

A model that wrote none of them read the tests that had been replaced unchecked, and all changes to consensus and to the rollback guard from c3b7a17e to d9ccdd46. It then checked some of the claims made for that work. It wrote the three fixes below itself, so this is no review of those.

## Consensus and the rollback guard

Most of those changes had had a tester, but no recorded reader. So their whole difference was read: `consensus`, `sequencer`, `ops/rollback`, `ops/restart`, `cluster/floors`, `certifier` and its `tenure`. The proofs that seats carry were read only in part.

| Change | Verdict |
|---|---|
| 2a7c2f14, unsure seats after a `grow` | It closes the fork. **The shard's log had [the same hole](../bugs/restored-seats-lose-spends-just-after-a-grow.md).** Fixed |
| 8ec01048, inherited doubt | The argument holds: five intact peers include an honest signer, who has the mark or doubts it. **The doubt [could be lost in a crash](../bugs/inherited-doubt-is-lost-in-a-crash.md).** Fixed |
| 13ccac00 and 682f76d7, replaced replicas | **Their times [overlapped in short rounds](../bugs/moved-replicas-wait-is-short-in-short-rounds.md).** Fixed |
| e4052a45 and 8e51798e, clashing claims | Safe. They change only when a replica stands, and no vote, claim or mark |
| e47d0ad3, offers by way of the seats | Safe. The sequencer checks them as any other, and no vote rests on a hold's end |
| 1f9e588b, passes | Safe. In a pause, a forged spend can now take a state's passes at one gateway, as it could in an overload. The replicas' passes remain |
| ec9a862d, the gateway that accepted a spend | Safe. A gateway only probes for an accepted spend, and a datagram's try is still waited for |
| 2915266b, inherited spends, which came later | Safe. Every acceptance of such a spend waits for five seats to note a mark with dues, and a new entry never has a mark without them |
| 4f76f2c8 | It changes only a test |
| The rest | Nothing found |

**Found by reasoning.** `recover` went by seven seats because the operator has the newest roster. An operator's folder that is restored from before a `grow` has not. Another model played that in the simulation, and [it forked](../bugs/recover-from-before-a-grow-forks.md). That model's fix is not reviewed here.

## Replaced tests

| Test | Verdict |
|---|---|
| `TestThreeUnsureSeatsDoNotCountBesideUnsureHoldersThoughAllHaveAnswered`, `TestThreeWipedSeatsNeedOneWordBesideTwoRestartedHolders` | Right. They require the wait where the old ones required the fork's rule |
| `TestARecoveryCountsThreeUnsureSeatsOnceEveryNodeAndHolderHasAnswered` | **Made strict.** It required only an end. It then required no round before, and the hidden round after. It has since gone with its rule |
| `TestThreeWipedSeatsGoOnThoughAReplicaThatIsNoCandidateHasRestarted` | **Made strict.** It had lost its archive's outage, which was its point. That is back, and the test of two restarted holders restarts that replica too |
| `TestARestartedWalletIsNotToldRefusedOfASpendThatIsLogged` | Stricter in what it requires, but it no longer reached a refusal from a shard with no leader. **`TestARestartedWalletIsNotToldRefusedThoughNobodyShowsThatItsSpendIsLogged` does** |
| `TestRestoredNodesCatchUpBeforeTheyServe` | **Made strict.** It took any *spent*, and now only the true payload and round. *Unspent* always failed it |
| `TestASpendExpiresWhileItsShardIsDown` | As strict. Only its fault changed, and its loop is bounded |
| `TestALyingSequencerCannotOutwaitAHold` | Stricter: whole nodes, and no longer excused. All six lies fail it if the seats ignore offers |
| `TestAnInheritedSpendIsAcceptedOnlyOnceFiveSeatsKnowItsDeadline` | Right. The test that it replaced asked a seat for what it could not know. This one requires both the wait at four seats and its end at five. Neither plays a lookup |
| `TestTheArchiveIsNotCurrentBeforeAnyShardHasReported` | As strict, with the true word |
| `copy-never-ends-under-a-megabit` | As strict. It waits five times the copy's length at either rate, and the old trigger is its control |
| The simulation's `stale-answer` and `unapproved-checker` | The first excuses less. The second names the key that was withdrawn, where it had guessed |
| A simulated sync ends with its storm | Right. Faults within the storm are unchanged |
| The simulation's word for three seats | Loose, as was known: it is given after a short pause too. Theme 76 requires rounds without it |
| The promise checker's retries after a deadline | Right. `unsettled` was only counted before, and now fails a run |

| Deleted with the old absence proofs | Successor |
|---|---|
| `TestAGatewayWithNoProofGetsTheOneThatTheSeatLastCarried` | `TestAGatewayWithNoProofGetsTheOneThatTheLeaderLeftWithTheSeat` |
| `TestAnAbsenceProofGoesAheadOfEachAcceptance` | `TestABusyLeaderSendsEvidenceForEverySpendThatItAccepts`. **Made strict:** it had counted proofs, and now checks each state |
| `TestCheckedPartsAreKeptWithinTheirBytesAndRounds` | It had none for the rounds. **Written again** |
| `TestSpareProofsGiveWayToAwaitedOnes`, and its bound on a gateway's memory | It had none. **New:** `TestProofsStayWithinTheirBytesAndSpareAStoppedShard` and `TestCarriedProofsAreKeptForTwoGenerationsOfBytesOrRounds` |
| `TestOnlyAQuietShardMakesAbsenceProofsAsItCatchesUp` | None is needed. Every shard now makes them |

The three tests of bounds each fail with their bound taken out.

## Two scripts that were ported

A tester's script of [this fork](../bugs/recover-counts-a-wiped-seat.md) can no longer certify its first spend, as the record now needs majorities in two shards. Its port leaves one more replica on that spend's side, which then loses power. Nothing else differs. The port forks c3b7a17e. On d9ccdd46, `recover` waits and no rival is certified. Its control passes on both. Each ran once.

The tree plays that story in `TestARecoveryBesideARestoredSeatReadsTheRecord` and `TestOnlyFiveSureSeatsLetARecoveryPassOverTheRecord`, with the same three locks. Theme 72 has the fork without them. No test in the tree plays it on real processes.

The script of [a stray object](../bugs/stray-spends-object-hangs-recovery.md) delays each write by 20 s, and a tally's now comes first. Its port waits 90 s for that object, where it waited 38. Its verdict and the 75 s for `recover` are unchanged. It shows the bug on 87f357c, and passes with its control on 080d86cd. Each ran once.

## What the tests cover

| Claim | Met by | Missing |
|---|---|---|
| Each fork has a theme that fails on the old rule | 67, 68, 69, 72, 80, 81 and 83 to 86, each with a planted bug. The journal has 73's failure | A spoiled listing and a copy that leaves the stamp have [no theme](#three-faults-with-no-theme). Each has a planted bug that a direct test catches |
| Each stop has one, and rounds must go on beside sound quorums | 74 to 79, each with a planted bug. Those of 75 and 77 put back the sixth release's seven holders | 77 requires the recovery's end, and not rounds during the storm. The step of all clocks is open, and has [no theme](#three-faults-with-no-theme) |
| Each change is killed at each step, and run again after another | `TestAKilledChangeIsMadeOnceWhateverComesBetween` and its twins for `rotate`, `recover` and `sites set` reach every crash point | The change between is always a checker's, or an archive's for `sites set` |
| A network of the sixth release upgrades with its data whole | `release-6.tar.bz2`, which `store.sh` made with that program, in both tests of `upgrade_test.go` on real processes | It was stopped cleanly, and has no checker |
| Seeded wallets lose, double and freeze nothing | `TestDevicesLoseDoubleAndFreezeNothing`, and its twin in TypeScript. This reading found that they die at random store calls, and miss three of eight planted faults. [Stories were added since](../killing-wallets-at-every-store-call.md), by another model, that die at each call. A seeded test now catches all 11 planted faults of the wallet in Go, and all 12 in TypeScript | Three planted faults of a deal name a direct test, and some fixes have no planted fault. TypeScript's stories have no real nodes. A seed does not fix the timing |
| The sixth release's wallets open and settle | `TestTheSixthReleasesWalletsOpenWholeAndSettle` and its twin in `voucher-devices.test.ts`: ten stores, some with mislaid money | They are in memory, so no folder of that release is opened |
| Each flaky test has its cause, and a test that forces it | [The explorer's](../bugs/explorer-ignores-an-early-drop.md), [the rotation's](../bugs/rotate-ends-before-ousted-nodes-start.md), [the proxy's](../bugs/a-sweep-ends-a-stream-that-opened-since.md), [the allocation](../bugs/allocation-tests-count-other-goroutines.md), [the burst](../bugs/a-burst-is-taken-for-a-flood.md) and [the unready replica](../bugs/replica-unready-in-a-planned-change-of-leader.md). [The random key](../bugs/a-random-key-leaves-a-shard-empty.md) was the test's own fault | [Two failures on busy cores](../bugs/tests-fail-on-two-busy-cores.md) are untraced |
| Each fix of the work that was set aside is here | [Fifteen are](../work-set-aside.md), the fork among them | That entry names eight that were not brought over |
| Each known wrong answer and hole is fixed, or argued | [The table of outcomes](faults-that-only-the-journal-had.md), and [the holes that stay](../holes-that-stay.md) | What the README still lists. The folder sync on Windows and the explorer's slow clock have no test |
| No missing `pending` is excused | `checkPending` excuses nothing. The simulation no longer excuses carried proofs | Theme 67 excuses marks that six snapshots have lost, which is outside the fault model |

This table comes from reading the tests and the journal. Only theme 85's planted bugs were run for it, and later the wallets'. Another model then added theme 86, the planted bugs of 75 and 77 and those below, the test of `sites set` and the stored network, and ran each.

### Three faults with no theme

The simulation starts each node's logic on a disk and a bucket in memory. These faults lie in the layers that it replaces, so a theme would test only its own stand-in.

| Fault | Where it lies | Planted bug | Caught by |
|---|---|---|---|
| A proxy's page for a listing | The S3 client's transport | `proxys-page-is-an-empty-listing` | `TestAProxysOwnAnswerIsAnOutage` |
| `cp -a` that leaves the stamp | The stamp, a real file that the process checks as it starts | `stamp-vouches-for-older-votes` | `TestAnOldCopyThatLeavesTheStampInPlaceSpendsNothingAgain` |
| A step of all clocks | The process's watch on its real clocks | `step-of-the-wall-clock-is-no-sleep` | `TestASleepMayShowOnEitherClockAlone` |

The first two put back the sixth release's rule. The third cannot, as [that rule stays](../bugs/clock-step-stops-a-running-network.md), and `TestOpenRoundsGoOnAfterEveryClockStepsBesideADeadSeat` fails on it. It plants the fix that was tried, which forks.
