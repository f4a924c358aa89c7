# Known failures, and the rules that prevent them

Why some mechanisms exist: each answers a fault that struck another system, or one that appears when the rule is cut. A name such as `TestExplore` is a Go test, and one in italics is a scenario of the fault harness.

## Known ways for such systems to fail

Each of these has struck a transparency log, a replicated store or an authenticated tree.

| Fault | What Keelstone does | Shown by |
|---|---|---|
| A replica is restored from an old backup, and starts a second history | Catches up before it votes or answers | *old-disk-leader*, *old-disk-other-holder-away*, `TestReplicaCatchesUpBeforeItAnswers` |
| A restored signer signs twice | Takes its peers' state before it votes | *old-disk-certifiers*, *empty-disk-certifiers*, *old-disk-beside-liars*, `TestItVotesOnlyAfterFourPeersHaveAnswered` |
| Every node is restored or wiped, and old rounds are certified again | Waits for four intact seats, or the operators' word | `TestRestoringEveryNodeCertifiesNoRoundTwice`, `TestWipedAndRestoredNodesCertifyNoRoundTwice`, `TestEveryMixOfSeatsWaitsOrKeepsTheLock` |
| A liar locks its peers on a round that nobody can build on | Adopts only a lock that a sequencer signed, with its ancestors | `TestALiarCannotLockItsPeersOnAnUnmarkedRound` |
| One bit flips in stored data | Finds it before use, and repairs it from a peer | *flip-bits-leader*, *flip-bits-certifiers*, `TestAFlippedBitInEveryPage`, `TestAnyFlippedBit`, `TestDamagedLeavesAreNeverServed`, `TestFlippedBitInMemoryIsNotBuiltOn` |
| A full disk loses promised entries | Refuses early, and resumes when there is room | *short-disk-shard*, *full-disk-shard*, *full-disk-leader*, `TestFullDisksLoseNothingAndResume`, `TestTheDiskFillsAtEveryWrite` |
| A backlog outlasts the deadline | Stops admitting while the oldest spend still has time | `TestAdmissionStopsBeforeABacklogCanExpire` |
| An abandoned round's late write replaces its successor | Names speculation by parent and cut, never by round alone | *certification-times-out*, `TestAbandonedRoundLeavesNoTrace`, `TestOnlyANewBallotMayRebuildARoundThatWasPrepared` |
| The applied position is saved apart from the data | Commits both in one write | *power-loss-follower*, *die-after-flush-follower*, `TestPowerLossAtEveryWrite`, `TestCrashAtEveryWrite` |
| A crash between proposing and finalising wedges the node | Recovers from every step | The 23 scenarios named die-…, such as *die-sequencer-certified*; `TestALeaderKilledBetweenCertificateAndCommitComesBackOnThatRoot` |
| A proof is paired with another round's root during a commit | Cuts each proof from one certified snapshot | Rule `proof`, `TestConcurrentUse` |
| Replay keeps a conflicting request that building left out | Builds and replays with one function | `TestBuildingAndReplayingAgree`, *kill-all* under bench's races |
| Trimming a queue deletes accepted requests | Trims only below a certified, synced tree | `TestTheLogIsTrimmedOnlyBehindTheTreeAndItsTail`, *short-disk-shard* |
| A follower calls itself healthy before it has caught up | Is ready only when caught up and fresh | *empty-disk-not-ready*, and every restart in the harness |
| A proof from another network or shard verifies | Binds the network ID everywhere; shards share one root | `TestNoAlteredSpendVerifies`, `TestMistakesExitWithOneOrTwo`, `TestRangeAndRound` |
| A second payload is answered "success" and dropped | Answers *conflict*, with the proof | Rule `verdict`, `TestOneOfTwentyRivalsWinsAndTheRestGetItsProof` |
| A timeout hides whether a request committed, or a duplicate gets an error | Says *unknown*; the retry gets the proof | `TestATimeoutIsUnknownAndItsRetryGetsTheProof`, `TestARetryGetsTheSameBinding` |
| A batch proof hangs the old tree on the wrong side, and rebinds a key | Fixes position by the path | `TestNoStateIsBoundTwice` |
| A rewrite hides under a node that is claimed unchanged | Allows no insert under a pruned node | `TestNoStateIsBoundTwice`, `TestAuditShowsRewrittenHistory` |
| A field of a proof is never hashed | Hashes or signs every byte | `TestNoAlteredStateProofVerifies`, `TestNoAlteredCheckpointVerifies`, `TestEveryByteCounts` |
| A truncated absence proof is accepted | Ends absence only at a whole bucket | `TestTruncatedPathProvesNothing` |

## Rules that look optional

| Without | What goes wrong | Shown by |
|---|---|---|
| Claims on terms | A restored replica helps elect a leader that lacks an accepted spend, or votes twice in one term | `TestClaimStopsALateMark`, `TestATermHasOneLeaderThoughAVoterForgets`, `TestTwoProcessesUnderOneName`, *empty-disk-other-holder-away* |
| The guards round Raft | A restored replica commits a stale tail, a former leader keeps an erased entry, or an empty one panics | `TestHeartbeatsDoNotCommitAStaleTail`, `TestNothingPastTheMarkIsReadable`, `TestAnEmptyReplicaRejoinsAnIdleLeader` |
| Cutting only at or below the mark | A cut-off leader's tail is certified and then overwritten | `TestNothingPastTheMarkIsReadable`, *cut-leader-from-followers* |
| Any one of the seven ballot rules | A round gets two roots | `TestExploreFindsTheForkWithoutEachRule`, `TestFirstHeaderRule`, `TestParentCheck`, `TestRankIsByBallotBeforeRound`, `TestOneBallotACertificate`, `TestPromiseCheck`, `TestOnlyCertificatesOfThisBallotCount`, `TestTipsOnlyMoveForward` |
| Counting a wiped certifier as faulty | With two liars and a lying sequencer, a fork. Making it sit out instead stalls rolling restarts | `TestAWipedCertifierCountsAsAFault`, `TestTheRecordStopsTwoLiarsAndARestoredCertifierFromForking`, *rolling-restart* |
| Deriving a proof's opening from the tags | A spent state is proved unspent | `TestProverCannotChooseTheOpening` |
| Refusing two shown leaves with one ID | A dishonest root proves two answers | `TestStates`, `TestDishonestBucketsAreRefused` |
| The round range in audits, and ID order within a round | Roots pass that no set of leaves gives | `TestAuditChecksTheRoundRange`, `TestDishonestBucketsAreRefused` |
