# A review of the safety fixes

A model that wrote none of the fixes read each one and tried to break it with a failing test. No person has reviewed them.

## What broke

| Fix | How it broke | Now |
|---|---|---|
| Committee keys | A network that had ever seated an unusable key no longer opened, and TLS took anyone's signature for such a key | Refused when seated, and on connections |
| Releasing a stranded lock | Other certifiers judge a base by statuses, which did not show the floor | The status shows it |
| The ceiling on terms | One certifier with a former key could lead a fast clock to a far term | One peer's word counts only for a plausible term |
| Restored nodes | A liar with retired keys could answer first, and keep one waiting for ever | Vouchers must agree on the handovers |
| Restored nodes | A node restored into a new folder and then wiped took itself for new. With every node treated so, real processes certified a state twice | `restore` records that the folder has run |
| Peer budgets | They count what a peer sends. Requests of 10 bytes made a leader send one liar 22 MB/s, and a certifier 9 MB/s | About ten answers a second to each peer: 0.1 and 0.2 MB/s |
| Rationed lookups | They still listed the ledger | Below |
| The replayer's findings | One had a fix that was never committed: seed 3001630 still failed at 13a50d4 | Committed, with a test |

We found no way past signed consent, the sealed tip, the refusal of a handover to the sitting committee, the right to audit, or either
verifier's rules for retired keys.

## Lookups

By the defaults, 100 addresses with no token got 19.5 leaves a second from each gateway. At one gateway that is 100,000 leaves in
85 minutes, 200 million in four months, and two billion in three years. These are calculated. Any leaf can be tried against any shop's key,
so a sample is a leak too.

| Option | Verdict |
|---|---|
| A smaller ration | Only slower, and chance alone would use it up |
| Ask for the owner and source | No help. The earlier estimate of 2^38 hashes was for one chosen leaf. Proofs list their tags, and about one random ID in a thousand hits some leaf |
| Hash the payload apart from the ID | Changes every stored root, and still shows the ID |
| No such proof of an *unspent* state for a caller who has no token and may not spend | Chosen. A made-up ID is never spent, so spent states need no ration at all |

The price is that up to one real unspent state in 800 cannot be looked up without a token. A caller with a token still gets its ration,
and one leaf for each spend that it grinds, since a spend's proof cannot be withheld. Only a new leaf format would end that.

## Changed tests

Each test function was compared with its version in c481835.

| Test | Verdict |
|---|---|
| `TestAdoptingAPeersLock` | Its rule changed: a lock now brings its promise. It asserts that, and fails without it |
| `TestMergeTakesOnlyWhatReplicasSigned` | As strict: three peers now offer each forgery. It fails if signatures go unchecked |
| `TestTokensChangeWhileRunning`, `TestAShardWhoseSlicesAreLateLetsNothingExpire` | Stricter |
| The three vectors | As strict. The old rounds that they lost are in `retired.json` |
| The simulation's readers | As strict: *needs refresh* comes only after every former check has passed |
| `TestUnfinishedHeadersAreCharged` | New, and loose: it allowed 1,000 connections where the budget allows under 384. Tightened |
| The history store's `TestConsistency` | Looser: it skipped the verifier's checks of network and genesis. Restored, with history paths |
| `FuzzList` | Looser: it no longer checked the state ID. Restored for lists that have no source |
| `TestSpendsThatCannotBeScreenedInTimeAreRefused` | A little looser: two bounds of 1,024 became one of 2,048 on their sum. Left, as the two are now private to another package |

## Removing the fixes

We made 34 removals, one at a time. Every test in the two `lock_test.go` files and in `fence/terms_test.go` failed under at least one.
Four removals passed unnoticed, and now have tests: the key in the tip's seal, the poll's nonce, its choice of the newest round, and a
signer who sits in another seat.

| Planted in the simulation | Seeds needed |
|---|---|
| Any peer's lock is adopted | 3 of the replayers' theme; 25 on an earlier commit |
| Former keys claim any term | 120 ordinary; 850 on an earlier commit |
| Terms have no ceiling | Missed in 1,500, since the rule of plausible terms also guards it. With both out, 425 |

## The original faults

The first review's 13 tests were run on real processes, and pass. We changed their imports, endorsed the rogue sequencer's Commits, planted
an unsigned consent file directly, and moved the flood to the lane that a certifier may use. Both bad lists are refused by line.
Forty connections of unfinished bodies took a gateway to 293 MiB, and every honest spend was certified.

| Fault | The project's tests |
|---|---|
| 1. A liar's lock | `TestALiarCannotLockItsPeersOnAnUnmarkedRound`, and a test that `TestStrandedLocksAreReleasedOnlyOnTheOperatorsWord` has replaced |
| 2. A former key's term | `TestAFormerKeyDeposesNobodyAndRaisesNoTerm`, `TestAPresentKeyCannotUseUpTheTerms`, `TestNoKeyOpensABallotThatCannotBeOutbid` |
| 3. Epochs at will | `TestASequencerCannotEndAnEpochWithNoChangeOfCommittee` |
| 4. The operator alone | `TestOnlyACertifiersOwnSignatureIsConsent`, `TestAPlantedTipGetsNoVote` |
| 5. Retired keys | `TestAFinishedEpochGivesNoAnswer`, `TestAFileForgedByRetiredKeysNeverVerifies`, `retired.json`, `retired.test.ts` |
| 6. Imports | `TestEveryRowIsImportedOrNamed`, `TestFaultsNameTheirLine` |
| 7. Restoring every node | `TestRestoringEveryNodeCertifiesNoRoundTwice` |
| 8. Keys, eight seats, expiries, audits | `TestAKeyThatNobodyCanSignForGetsNoSeat`, `TestNetworks`, `TestAnUnprovenExpiryIsRecentAndOfTheStatesShard`, `outcomes.test.ts`, `TestOneLyingGatewayNeitherAlarmsNorStallsAnAudit` |
| 9. Downloading the ledger | `TestAuditIsARightThatATokenIsGiven`, `TestNobodyHoldsEveryAuditSlot`, `TestLookupsDoNotListTheTree` |
| 10. No tokens file | `TestAGatewayThatStartsWithoutItsTokensFileIsClosed`, `TestAnOpenGatewayClosesWhileItsTokensFileIsLost` |
| 11. Memory before limits | `TestUnfinishedCallsUseUpOnlyTheirCallersBudget`, `TestAPeerHasOneExchangeAtATime`, `TestADrippingReplyEndsAnExchange`, `TestIdleSocketsDoNotKeepAPeerOut`, `TestAVanishedClientFreesItsStream` |

## Left

- A disk snapshot, or a fresh copy of the folders that `init` wrote, still carries no mark.
- Two liars and two certifiers that have been down since before a backup can vouch for it. That is more faults than the promises allow.
