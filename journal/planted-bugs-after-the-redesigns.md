# Seventeen of 677 planted bugs were no longer caught

**Found by** the first run of them all [since there were 260](planted-bugs-that-were-missed.md), at 9d7c5bc4. It took four CPU hours. A model traced the misses, and none was a fault of the product.

Each bug of the simulation got 300 seeds, and not the 5,000 that the command allows. Eleven needed over 25, and one 264. So 660 were caught as they stood, and the other 17 are caught again.

## Three tests had come to show nothing

| Bug | Why its test passed | The test now |
|---|---|---|
| `torn-witness-hides-its-second-copy` | It cut a byte off a file, and files now end in padding. The test beside it zeroed padding too | Both damage the records |
| `quorum-start-founds-a-network` | Its seats had the second committee's keys at round 0, so their approvals counted for nothing | Gives them the first committee's |
| `pack-not-read-back` | A prune now writes back what a bad pack lacks, so the archive ended whole. One that died in between would have lost those runs | Fails if a run has to be written again |

## Four edits no longer made the bug

| Bug | Why | Now |
|---|---|---|
| `g2-forgotten-note-counts`, `g2-forgotten-note-is-accepted` | The tally mixed generations, but each note's signature names its own, so that proof did not verify | Both guards go. The second seed of theme 90 and the direct test fail |
| `follower-follows-anyone` | An entry's sender is checked before the entry is vetted, and again after | Both checks go, and the twelfth seed fails |
| `lost-leaves-built-on` | The edit left an import unused. CI checks that an edit applies, and not that it builds | It builds, and the 36th seed fails |

## Five that 300 seeds did not catch

Each now names a direct test. We did not trace why their themes miss them, and a later seed may still catch any.

| Bug | Test |
|---|---|
| `answer-below-the-first-mark-counted` | `TestALiarsLowAnswerIsNoFirstMark` |
| `checker-takes-unsigned-spends` | `TestDishonestSlicesAreNotAttested` |
| `log-checksums-not-checked` | `TestAnyFlippedBit` |
| `shard-that-is-called-off-stops-sequencing` | `TestQuorumsShareAShardThroughACallingOff` |
| `leader-keeps-offering-a-split-that-is-called-off` | `TestASplitThatIsCalledOffAfterItsOfferIsNotOfferedAgain`, which is new |

## Five rules of flow

Their scenarios passed without them, so each met every scenario on one seed.

| Rule | Was | Now |
|---|---|---|
| `shard-share` | `shard-surge-10x`, no seed of three | `shard-surge-2x`: without it a refusal takes 3.2 s, against a target of 0.2 |
| `gateway-spends-before-lookups` | `lookup-flood`, one seed | `on-sale-in-four-sites`: 64% of the capacity is certified, against a target of 70% |
| `outage-counts-twice`, `outage-keeps-the-usual-rate` | `committee-stands-still-near-peak`, no seed | A unit test each |
| `shard-share-of-lookups` | `shard-surge-with-reads`, no seed | A unit test |

**No scenario misses the last three.** Their tests show that they act, and not that clients are the worse without them. They stay, since rules that are useless one by one [have mattered together](rules-under-load.md#wrong-guesses), but they are the first to try deleting.

## A second run, cut short

At 957dbc49 there were 693. The run was stopped with 599 caught and one missed: `gateway-polls-yield-after-a-surge`, whose scenario had missed a target by only 0.03 s. It now has a unit test too.

Of the other 93, the first run had caught 89. Four are newer, and were caught at d8182727: `follower-waits-for-retired-grants`, `without-lead-no-excuse-in-a-surge-that-others-carry`, `wrong-cold-spends-are-read` and `wrong-newcomers-note-gets-a-spend-accepted`.
