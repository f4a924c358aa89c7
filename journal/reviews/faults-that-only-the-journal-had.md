# Faults that only the journal had

At c3b7a17e, a model found 60 faults that this journal admitted and the known issues did not. Twelve more, starred here, were listed as less than they were. Users and tests saw none of them for what it was.

Another model traced each to its outcome. It read each fix's entry, and checked that its test is in the tree and is not excused. It did not take the fixes out again. Whatever is open is in [the README](../../README.md#known-issues), and the test named for it is expected to fail.

| Fault | Outcome |
|---|---|
| **Lost data and double spends** | |
| [`recover` certifies a round twice beside three old locks](../bugs/recover-counts-a-wiped-seat.md) | Fixed: `TestARecoveryWithNoHolderLeftNeedsFiveSureSeats` |
| [`rotate` shuts out the only copies beside an old leader](../bugs/rotate-guesses-that-strangers-never-served.md) | Fixed: `TestARotationKeepsSilentStrangersBesideALeaderThatHasGoneBack` |
| [`rotate` takes a briefly elected replica for one that never served](../bugs/rotate-guesses-that-strangers-never-served.md) | Fixed: `TestRotationUndoesARosterThatNothingCanFollow` |
| [Three seats' word passes archived leaves](../bugs/three-locks-pass-archived-leaves.md) | Fixed: `TestNoWordPassesArchivedLeavesUntilFiveSeatsHaveTheirLock` |
| [A copy that leaves the stamp in place passes for intact](../bugs/copy-that-leaves-the-stamp-spends-twice.md) | Fixed: `TestAnOldCopyThatLeavesTheStampInPlaceSpendsNothingAgain` |
| [An empty volume, a later node or an unknown archive evades the guard against going back](../bugs/empty-volume-under-a-read-only-gateway.md) | The first is fixed: `TestAnEmptyVolumeUnderAReadOnlyFolderHoldsAllButAFirstStart`. The others have no fix, as nothing in reach names them |
| [An import takes columns that shift after its sample](../bugs/import-takes-columns-that-shift-after-the-sample.md) | Fixed: `TestColumnsThatShiftAfterTheExpectedSpendAreRefused` |
| [A wallet's folder is not synced on Windows](../bugs/folder-sync-does-nothing-on-windows.md) | Fixed, **with no test**. It has never run there |
| [A misread manifest frees the leaves](../bugs/lost-manifest-costs-the-leaves.md) | Fixed: `TestLeavesOutliveALostManifestAndACopyThatBreaksOff` |
| [`recover` leaves torn signed spends over 64 runs back](../bugs/recover-steps-over-a-missing-run.md) | Fixed: `TestTornSignedSpendsAreWrittenAgainAsFarBackAsTheSeatsHaveThem` |
| [The backup of a folder that went back evicts good ones](../bugs/backup-of-a-folder-that-went-back.md) | Fixed: `TestAFolderThatHasGoneBackWithItsStampIsNotBackedUpBesideALaterBackup` |
| [A lying leader loses accepted spends](../bugs/any-replica-can-speak-as-leader.md) | Open: `TestOpenALeaderThatLiesLosesNoAcceptedSpend` |
| \* [Two shards' lost runs need a later backup](../bugs/lost-run-of-rounds-without-roots.md) | Fixed for today's archives: `TestTwoShardsLostRunsAreRebuiltFromTheirSpendsAndTallies`. Open for earlier ones: `TestOpenTwoShardsLongLostRunsAreRebuiltThoughTheirRoundsHaveNoRoots` |
| **Wrong answers** | |
| [A restored approver revives a moved certifier](../bugs/restored-approver-revives-a-moved-certifier.md) | Fixed: `TestRestoredApproversDoNotReviveAnOldInstance` |
| [A moved certifier whose clocks stood still signs on](leases.md#limits-that-remain) | No fix: nothing tells it that time has passed. It counts as one of the two faults |
| [A backlog's missing dues hide `pending`](../bugs/dues-leave-out-the-last-deadline.md) | Fixed: `TestDuesAskOfEachRoundOnlyWhatOneSliceCanBringIt` |
| [A gateway leaves `pending` out while a shard is down](../bugs/rivals-gateway-says-not-pending.md) | Fixed: `TestACarriedProofIsNotCalledNotPendingBeforeTheShardsLastDeadline` |
| [`NewSpends` calls an old certified spend *refused*](../bugs/a-waiting-spend-is-refused-after-its-copy-is-certified.md) | Open: `TestOpenASpendThatWasCertifiedLongAgoIsNotCalledRefused` |
| [A gate says *used* of a ticket that admitted nobody](../bugs/reading-a-scan-can-lose-it.md) | Fixed for stores with no `Has`: "scans that cannot be read are refused". The other two cases leave the same records as an admission |
| [A certifier with no room is ready](../bugs/readyz-passes-a-certifier-with-no-room.md) | Fixed: `TestACertifierWithNoRoomForSpendsIsNotReady` |
| [A certifier that is cut from the sequencer is ready](../bugs/certifier-cut-from-the-replicas-stays-ready.md) | Fixed: `TestACertifierThatNoReplicaReachesIsNotReady` |
| [`check` passes an emptied certifier, and skips `rounds.waiting`](../bugs/check-calls-an-emptied-replica-or-gateway-intact.md) | Fixed: `TestACertifierThatHasLostAllOfItsDataOrItsKeptFilesIsNotIntact`, `TestAnInspectionReadsTheRoundsThatWait`. A bad sector gives *cannot tell*, which is true |
| [A second `move` or `split` in the same words does nothing](../bugs/a-change-is-known-only-by-its-words.md) | Fixed: `TestAKilledChangeIsMadeOnceWhateverComesBetween`. In doubt, it says what it did |
| [A till takes a lapsed voucher](../bugs/till-takes-what-it-cannot-use.md) | Fixed: `aLapsedVoucherIsDeclined` |
| \* [A lagging gateway makes a voucher counterfeit](../bugs/lagging-gateway-makes-a-voucher-counterfeit.md) | Fixed: `aLaggingMirrorMakesNoVoucherCounterfeit` |
| \* [A spend is certified after it was called *expired*](../bugs/other-try-revives-an-expired-spend.md) | Fixed for a client's open tries: `TestAClientsOtherTryDoesNotReviveItsExpiredSpend`. The harness now fails on it. A copy that is still on its way is the same bytes as a retry, so only a last round ends that |
| \* [A proof with five votes stops verifying](../bugs/stored-proof-fails-after-one-replacement.md) | Fixed for one gateway: `TestOneGatewayCannotKeepARefreshAtFiveVotes`. Open: `TestOpenAProofWithFiveVotesOutlastsOneReplacement`, `TestOpenAStoredRoundHasALateSixthVote` |
| \* [`status` calls a whole archive *lagging*](../bugs/status-calls-an-unread-archive-lagging.md) | Fixed: `TestAReplicaThatReplaysItsLogDoesNotSayThatTheArchiveLacksThoseRounds` |
| \* [A busy shard outruns the rereading of its archive](../bugs/status-misses-wrong-bytes-in-old-spends.md) | Fixed: `TestTheRereadingGainsOnFiftyThousandSpendsASecond` |
| **Security** | |
| [Another party lengthens a history until it is frozen](../bugs/till-takes-what-it-cannot-use.md) | Fixed: `aWornVoucherCanStillBeRedeemed` |
| [Strangers crowd out the caller that would stop a fork](../bugs/strangers-crowd-out-a-node-that-joined-since.md) | Fixed: `TestAFloodOfStrangersDoesNotCrowdOutANodeThatJoinedSince`. A flood from 16 hosts still acts as a cut link |
| [Retired keys fool whoever has missed the handovers](../holes-that-stay.md) | No fix: it looks like two seats down |
| [A retired key reads the roster, or gets back in](../bugs/node-that-missed-its-retirement-runs-on.md) | Fixed for a restored folder: `TestARestoredFolderAsksBeforeItLetsARetiredKeyBackIn`. Fixed later: `TestARetiredKeyLearnsOfNoLaterChange`, `TestARotationFromAPlainOldCopyLetsNoRetiredKeyBackIn` |
| [An old folder revives withdrawn approvals](../bugs/old-folder-revives-withdrawn-approvals.md) | Fixed: `TestAnOldFolderBringsBackNoWithdrawnApproval`. Fixed later, if a key is withdrawn there: `TestWithdrawingACheckerOnAnOldFolderBringsBackNoOther` |
| [Made-up seats approve a quorum start](../bugs/made-up-seats-approve-a-quorum-start.md) | Fixed: `TestMadeUpSeatsApproveNoQuorumStart` |
| [A typo in `tokens.json` undoes a revocation](../bugs/typo-in-tokens-file-undoes-a-revocation.md) | Fixed: `TestARevocationWithATypoStillRevokes` |
| [Root reads through a user's links](../bugs/sudo-reads-through-a-users-link.md) | Fixed: `TestRootReadsNothingOfItsOwnThroughAUsersLink`. A node that root restores into a user's folder is meant to be that user's |
| [A false reader uses up a ticket, or relays a scan](../holes-that-stay.md) | No fix: the bytes are those of a true scan |
| [A forger makes checks dearer, and a crowd of devices is forgiven its quotas](../holes-that-stay.md) | No fix without locking honest callers out |
| **Hangs and outages** | |
| [Rounds stood for 5 s, and calls outlasted their timeouts, on crowded cores](the-lease-and-sites-on-real-processes.md#what-was-found) | Open, **with no test** |
| [`recover` waits for ever over a slow link](../bugs/distant-operator-never-restarts-shard-0.md) | Fixed: `TestARestartIsMadeOverAnyLinkThatCarriesACall`. Open with slow disks: `TestOpenARecoveredShardIsSoonReadyThoughThreeCertifiersSyncSlowly` |
| [A hung log file silences a node](../bugs/hung-log-leaves-a-certifier-silent.md) | Fixed: `TestALogFileThatHangsHoldsNothingUp` |
| [A lone survivor gives no *unspent* once three seats restart](../bugs/restarted-seats-leave-a-survivor-no-unspent.md) | Fixed: `TestARestartedCertifierBoundsTheDeadlinesOfAShardWithNoLeader`. Its ten rounds still begin again: `TestOpenARestartDoesNotPutOffADeadShardsLastDeadline` |
| [Two hung writes end a replica's archiving](../bugs/hung-archive-leaks-replicas-memory.md) | Fixed: `TestAShareThatIsMountedAnewIsUsedThoughOldCallsNeverEnd` |
| [An entry, or both copies of a vote, that nobody can read holds a log or stops a seat](../failed-reads.md) | No safe fix: a read that fails for good looks like one that will work later, and going on would give up the only copy |
| [An unreadable log header needs a second start, and a lone replica ignores its own copy](../bugs/passing-read-error-on-old-log-header-stops-the-shard.md) | The first is fixed: `TestALoneReplicaGoesOnWithoutAnUnreadableEntryOnlyIfItIsArchived`. Open: `TestOpenADamagedLastBatchIsMendedFromItsCopyAfterAPlainStop` |
| [A rotation drops a logged split, or a restart](../bugs/rotation-drops-a-logged-split-or-a-restart.md) | Fixed later: `TestARotationKeepsASplitThatItsShardMayHaveLogged`, `TestARotationDropsNoRecoveryOnTheWordOfStoredRounds` |
| [Three certifiers that lack a split's roster refuse its round](../bugs/missed-rotation-stops-a-split-shard.md) | Fixed earlier, unrecorded: `TestAReplicaTakesASplitOnlyOnceFiveSeatsShowIt` |
| [Liars keep a replica from catching up during a replacement](../bugs/two-certifiers-stop-a-replacement.md) | Open: `TestOpenLaterTrueRoundsDoNotKeepTheJudgeFromAnEarlierOne`. That they can put off a hopeless recovery's error has no test |
| [A killed `recover` leaves its shard suspended](../bugs/refused-rerun-leaves-shard-suspended.md) | Open: `TestOpenAShardThatReturnsAfterAKilledRecoveryTakesSpends` |
| [`recover` goes on though the new machines cannot read the archive](../bugs/stray-spends-object-hangs-recovery.md) | Open: `recover-though-new-machines-cannot-read-the-archive` |
| [The default archive uses up its disk's inodes](../bugs/archive-uses-up-inodes.md) | Fixed: `TestOldRoundsOfAnArchiveInAFolderTakeFewFiles`. The packs brought two open faults: `TestOpenAnUnreadablePacksObjectsCanBeMended`, `TestOpenAPacksDamagedIndexIsReportedOrRewritten` |
| [A sequencer keeps the lease through a second cut](../bugs/sequencer-sits-on-a-second-cut.md) | Open: `TestOpenASequencerThatIsCutFromAShardAgainYieldsAgain` |
| [A gateway whose link is full both ways serves next to nothing](../bugs/link-full-of-packets-collapses.md) | It now recovers: `TestALinkThatWasFullOfPacketsServesAllOnceTheCrowdHasGone`. Open: `TestOpenALinkThatIsFullOfPacketsKeepsServing` |
| \* [Aborted payments fill a store, pings have no limit, and one damaged record stops a wallet](../bugs/aborted-payments-fill-a-tills-store.md) | Fixed: `TestAStrangerCannotFillATillsStore`, `TestAFloodOfPingsBesideAnOpenCallIsHungUpOn`, `aDamagedRecordCostsOnlyItself` |
| \* [Slow phones pass for a full link](../bugs/tokens-pretend-that-the-link-is-full.md) | Open: `TestOpenManyTokensAtManyAddressesCannotPretendThatTheLinkIsFull` |
| **Other promises** | |
| \* [Accepted spends end *unknown* while their shard is down, overloaded or full](../bugs/dead-shard-leaves-accepted-spend-unsettled.md) | Mostly fixed: `TestABusyLeaderSendsEvidenceForEverySpendThatItAccepts`, `TestSpendsAreProvedInTimeThoughAShardsDisksAreFullAndTheSeatsRestart`. Open: the rule `unsettled` |
| \* [In a pause, new spends are *unknown*, or still logged](../bugs/restart-in-a-pause-ends-refusals.md) | Fixed with three seats down: `TestASeatThatRestartsInAPauseHearsMarksAndVotesOnlyWithAFifth`. Open: `four-certifiers-down-end-refusals`, `TestSpendsAreRefusedBeforeASilentCertifiersAnswerIsOverdue` |
| [The checker found four spends with no proof in time](the-lease-and-sites-on-real-processes.md#left-open) | Open, **with no test**. The records were not kept |
| \* [The same spends, which were listed as the checker's flaw](the-lease-and-sites-on-real-processes.md#left-open) | Open, **with no test** |
| [Two seeds had late outcomes, and a narrow link left spends *unknown*](../last-seeds.md) | Open. The README names seeds that show it |
| [A flood's first second is admitted on a guess, and a shard at its bound is charged for a hold](../bugs/full-seats-do-not-hold-a-round.md) | The second is fixed: `TestAcceptedSpendsKeepTheirRoomWhileTheDiskHasPlenty`. The first expires nothing, but is open: `flood-on-narrow-links` |
| [Slow or failed certification near capacity gets spends refused](../overload-on-two-cores.md) | Open: `failing-committee-near-peak-overloads-the-shard` |
| [Answers took over 3 s through a site's loss, on crowded cores](the-lease-and-sites-on-real-processes.md#what-was-found) | Open, **with no test** |
| [A restarted wallet's retry is refused as a first send](../bugs/a-retry-is-refused-as-a-first-send.md) | Fixed: `TestABusyGatewayFindsAnAcceptedSpendThatIsCalledAFirstSend` |
| [Stuck shards add up their pauses, and liars slow a shard after a straggler](../bugs/rounds-use-up-deadlines.md) | Open, **with no test** |
| [A leader whose work is only late keeps the lead](../bugs/unready-leader-keeps-the-lead.md) | Open, **with no test** |
| [Each gateway behind a proxy lacks a shard, or a path drops fragments](../bugs/proxies-stay-at-gateway-cut-from-a-shard.md) | Open: `TestOpenSpendsPassAProxyWhoseGatewaysEachLackAShard`. The second needs a client that has turned HTTPS off |
| [TypeScript's requests outlasted their timeouts, and Go's ended *unknown* at older servers](../client-load.md) | Open, **with no test** |
| [A late mirror refuses lookups, and blames the shard](../bugs/late-mirror-refuses-every-unspent.md) | The blame is fixed: `TestAMirrorThatIsTooLateSaysSoAndBlamesNoShard`. It has no true answer to give in time |
| [Syncs of 600 ms get spends refused after a surge](../bugs/slow-disks-admission-collapses.md) | Gone, and now required: the load scenario *surge-on-slower-disks* |
| \* [Writes grow past 384M leaves a shard](../bugs/writes-grow-past-384m-leaves.md) | Open: `TestOpenWritesStayLevelOnceTheMemtableStopsGrowing` |

## Promises that had been narrowed

| Exception | Now |
|---|---|
| A restored certifier counts as a fault if `recover` sequences | Fixed, and deleted |
| A restored wallet may hear *refused* from a busy gateway | Fixed, and deleted. What stays is a send that is [still on its way](../record-of-sends.md), or [a site behind a cut](../bugs/recovered-shards-old-leader-refuses-a-certified-spend.md#what-remains) |
| Overload with faults leaves accepted spends unsettled | [One cause is fixed](../bugs/spends-refused-in-a-pause-skip-admission.md). The rest is a known issue: `surge-with-faults` |
| A lying leader is outside the fault model | A known issue again, with a test |
| A copy that leaves the stamp counts as a snapshot | Fixed, and deleted |
| Slow certification, bursts and heavy callers cost spends | The burst is fixed (`TestALinkWithRoomRefusesNobody`). The others are known issues |
| A history of over 224 spends is frozen | Fixed, except for those that an earlier release made |

The guarantees have gained four exceptions since. A survivor's ten rounds that begin again are now a known issue. A replica's memory in a snapshot cannot know that it went back. The other two, a wiped seat's wait and a replaced replica's running clock, are [the price of closing a fork](../bugs/given-up-replicas-certify-a-rival.md#what-can-tell).

## The manual's contradictions

There were 23. Statuses and refusals, lost disks in a running and a stopped network, and the archive's states were tried on real processes. The others were settled by reading the code, its tests or this journal. One was [the program's fault](../bugs/status-calls-an-unheard-archive-copying.md). In these the stronger statement gave way:

| It said | Why it cannot |
|---|---|
| Quorums are enough for progress | A silent node may have [the only copy of a round](../the-records-quorums.md#the-wait-that-safety-needs) |
| A stuck shard cannot stop the others | It [looks like a slow one](../bugs/rounds-use-up-deadlines.md), so they pause for up to 20 s |
| A replacement can be called off until its handover is certified | A prepared round may be certified unseen |
| No round is certified again that one node remembers | `resume` and a quorum start exist to go on without that node |
| `Sync` collects each payment that `Collect` had checked | To send one after a crash would charge a customer who got no goods |
| A deal's vouchers move in one round | Each is a spend of its own. The deal is atomic all the same |
| The Go client checks that all its rounds are on one chain | It could, for a call with each answer. It takes [the gateway's word](../linking-in-the-answer.md), as the guarantees say |

A tester (a model) then followed the README, the runbook and the vouchers guide word for word. It found three commands without `--dir`, a misquoted log line, a merge of 32 vouchers where 31 fit, and a restored seat that asked for `resume` 5 s late. A shard that had lost a marked entry also advised `restore`, and now names `recover`.
