# Retired keys, early steps, and the seventh release's losses

A model that wrote none of them read [retired keys and marks](../retired-keys-and-marks.md), the end of a forger's term, a new leader's inherited entries, [steps ahead of their marks](../the-target-on-many-machines.md) and [revocations that add up](../revocations-add-up.md). It found no lost spend and no wrong answer within the fault model. It then went through every loss and wrong answer of the seventh release.

## What broke

Each test failed before its fix.

| What happened | Cause | Now |
|---|---|---|
| After a replacement, two lying seats stopped a shard of one replica for good. A larger shard was saved only because its late leader yields | A leader left a term whose proof needed a retired key only once its marks went unanswered. Liars answered with old notes, which count as answers | It leaves once five seats answer and the proof has stayed so for a second or two. `TestLiarsThatRepeatOldNotesKeepNoStrandedTermAlive` |
| A follower that had missed a replacement stored nothing for a whole term, beside two liars. If the other follower died, the shard stopped | It verified the term's grants once, under its old roster, and so had only two honest ones. This is older than the change | It verifies them again at each heartbeat, until it has all five or has vouched for an entry. A leader could always swap its grants by a request for votes, so that gives a liar nothing. `TestAFollowerCountsAGrantOnceItsRosterHasTheKey` |
| A revoked device was admitted again | An old copy of the operator's folder dropped a maker that it had not heard of, which counted as restoring that maker's devices. The operator then added the maker again, as the manual says to | Only a folder whose own edition listed a device restores it. `TestAnOldCopyThatDropsAMakerBringsBackNoRevokedDevice` |

| Theme | Seeds | Failed | With a rule taken out |
|---|---|---|---|
| 133: replacements within a term | 500 | 0 | 4 of 40 fail if old notes keep the term. Two more planted bugs are caught |
| 134: a rival term by a retired key's grant | 400 | 0 | 14 of 40 fail, one with an accepted spend lost and most with a shard or replica that is stuck |

**Wrong guesses.** The first forms of both themes passed with their bugs planted, on all but one or two seeds in 40. In 133 the lead moved for lateness before the rule was needed, so a quarter of its seeds now have one replica. In 134 a liar that was the sequencer certified the true entries, since the simulation filters no message from a node to itself. Theme 124 still has that weakness.

One seed of 134's first 300 failed with no bug planted. A seat restarted beside a longer rival, which is [the known stall](../a-leaders-own-term.md#what-remains). That had only been reasoned, and is now `TestOpenAShardOutlivesARivalThatARestartedSeatHearsOf`. The theme restarts no seat at that moment.

## What held

| Change | Why |
|---|---|
| Steps ahead of their marks | Seats do attest such a step. But it is cosigned, offered and counted towards *accepted* only by `land`, which needs its cut marked. Theme 66 catches an early step's offer on its first seed |
| Inherited entries | They are marked before a leader serves, and a seat's answer only decides what is sent. Read only |
| A forged spend ends a term | Only the replica's own marked entry convicts, and only in that entry's term. A liar that wins the next term can offer it again, which is the known stall. Read only |
| The order of a seat's checks, spare votes, parts that bypass a forwarder, and a surge that other shards carry | They decide when, and never what. Read only |
| A follower whose last entries a learner copied | It vouches for none, needs the retired grants, and gets a new term. `TestAFollowerWithOnlyCopiedEntriesGetsANewTerm` |

## Changed tests

| Test | Ruling |
|---|---|
| `fence/chain_test.go` wants *heard* where it wanted silence | As strict. The answer is compared exactly, and the next requests show that nothing was noted |
| The expected failure with a retired key | It moved, with the same attack, and now also requires that the shard goes on |
| The false cut's count of leaves | Stricter |
| The simulated operator resumes no seat that waits for a sound node | Too strict, and it failed seed 1000011239. If both liars withhold their votes, no entry admits a wiped seat, which then names all six peers. It is now resumed if both replayers withhold their reports and each sound peer backs a request. The limit and the seed are the same |

## The seventh release's losses

Each Go test below was seen to fail with its fix taken out, by a planted bug. `test/planted/wrong_answers.go` has those that had none. The TypeScript twins and the explorer's test were not run for this.

| Loss or wrong answer | Test | Who else tried to break it |
|---|---|---|
| A forgotten mark | `TestAnAcceptedEntryOutlastsAWipedSeatAndARestoredFollower`, theme 90, and [real processes](../forgotten-answers.md#evidence) | [Two](forgotten-keys-and-revocations.md) [readings](the-chain-and-generations.md), the first of which found a loss, and [recorded load](switches-prunes-and-forgetful-seats.md) |
| An unread saved round | `TestNothingIsSentOrSavedUntilTheSavedRoundHasBeenRead` | [The wallets' reading](wallets-second-reading.md) |
| A lost try | `TestATryThatWasLostWithItsConnectionRevivesNoExpiredSpend` | The same |
| A restored wallet | `TestARecordVouchesOnlyForAKeyWhoseWholeLifeItHasSeen` | The same, and [the refusals' reading](turns-and-refusals.md) |
| A leader that lies | Themes 91 and 134 | [Two](marks-and-forgotten-answers.md) [readings](marks-and-signers.md), and this one |
| A checker's revoked key | `TestARevocationByDisputeOutranksAnAmendedOldList` | [The revocations' reading](forgotten-keys-and-revocations.md#revocations) |
| Short syncs, `Tally`, and late payments | `TestShortSyncsStoreALargeDeal`, `TestAnIssuerCreditsOnlyWhatItOwes` | The wallets' reading |
| *Accepted* beside a silent third certifier | `TestNoSpendIsAcceptedJustAfterAThirdCertifierFallsSilentInAReplacement` | This one: 24 mixes of distance, delay and a leader's death. None was accepted |
| A stopped shard's spends, and two late outcomes | Theme 95, `TestAnUnacceptedSpendEndsOnTimeWhateverItWasWaitingFor`. Both seeds pass | [The evidence's reading](evidence-on-disk.md) |
| A till's store | `TestAStrangerCannotFillATillsStore` | The wallets' reading |
| The explorer's early drop | `explorer.test.ts`, by [its author's word](../bugs/explorer-shows-another-states-verdict.md) | [Fifty runs](forgotten-keys-and-revocations.md#smaller-changes) |
| A lapsed intermediate | `TestAGatewayIsReadyForAsLongAsClientsTakeItsChain` | This one: 3,000 random chains, with Go's own verdict on each. All agreed |
| A sound certifier's backup | `TestARunningCertifierIsBackedUpWhateverFoldersItHas` | This one: 28 backups on real processes beside a frozen shard. All passed `check` |
| 64 moves | `TestRepairsGoOnAfterANameHasForgottenKeys` | [66 moves on real processes](forgotten-keys-and-revocations.md#cleared) |
| Spends in cold storage | `TestSpendsThatAreGivenUpAreNotRead` | This one: a wiped replica, a dead leader, a split and a power cut. None read a cold object |

## What stays

### A lying replica beside a lying seat

A lying seat's grant can be one of the three that a follower needs, so the two can replace a marked entry (`TestOpenALiarBesideALyingSeatReplacesNoMarkedEntry`). That is outside the fault model. The seventh release's guarantees excepted more: a lying leader alone could do it.

The entry could perhaps be saved. A follower would need all five grants, and for each mark that its leader lacks, the mandate of the term that replaced it. [All five alone](../marks-bind-the-entries.md#options) stop an honest shard, and old mandates need retired keys.

But no fix saves the client. The replica alone can say *accepted* of a spend that it never logged, or hold its shard until the spend expires. In all three cases the spend ends *expired* or *unknown*, and a rival may win. This reader agrees with [the author](../a-leaders-own-term.md#what-can-be-promised) that the loss cannot be closed while replicas may lie.

### Tokens that an old copy drops

An old copy of the operator's folder can drop tokens that were added since. Their holders are refused, truly, until the tokens are added again. No spend is lost, and the fault model says nothing of that folder.

### The guarantees, against the seventh release

| Exception | Change |
|---|---|
| A restored certifier counted as a fault beside a lying sequencer, and a replaced replica's clock had to run | Gone |
| A lying replica; *refused* for a wallet that is restored from a backup | Narrower |
| A wallet that shares its key or is rolled back unnoticed can hear *refused* of a certified spend, if this send never left or a busy gateway turned it away | **New, and a wrong answer.** It [follows from calling an unsent spend *refused*](turns-and-refusals.md#is-the-promise-narrower), so only giving that up would close it |
| Rounds pause if a seat is wiped beside two dead ones, or three are wiped | Wider. It is the price of counting no forgotten answer |
| A replacement leaves a seat empty | New here. It was a known issue in another form |
| A logged spend that is not yet accepted may end *unknown* while its shard is down | New, since *accepted* now comes later |
| A thief's revocations outlast a rotation | New. It is the price of revocations that add up |
