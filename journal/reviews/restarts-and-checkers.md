# Review of restarts and checkers

A model review, by a model that wrote neither change. It read the code, and wrote a test for each fault that it suspected.
Figures are from the deterministic rigs, unless a row says otherwise. It found no fork, no certified leaf rebound, and no way to count a seat twice.

## What broke

Each test failed before its fix.

| Case | Before | Fix | Test |
|---|---|---|---|
| One shard's leader pads its offer with unused licences | The Prepare was 4,208,064 B, over the bound, so no round could be certified | Every licence must have a vote | `TestAnOfferPaddedWithLicencesHoldsUpNoOtherShard` |
| A lost shard comes back while `recover` checks its leaves (real processes) | The new keys shut out a shard that was serving. With no archive, its newest leaves were only on those disks | Look again before publishing | `TestAShardThatComesBackWhileItsLeavesAreCheckedIsLeftAlone` |
| A replica opens a ballot in term 5,000, and shard 0 is then lost | The restart was in term 2,048, and was outbid for ever | Plan above the claims too | `TestARestartOutbidsTheLastBallotOfTheLostLog` |
| A lying leader has a cut near 2^64 certified | The plan wrapped around | The look refuses | `TestALookPlansNoRestartThatCannotHappen` |
| Shard 0's restart passes a lost entry before its deadline | The gateway kept that spend as certified, and answered each later copy with an expiry | Only a proof marks a claim as certified | `TestASpendThatWasLostWithItsLogCanBeSentAgain` |
| A seat overstates a slice that `recover` asks for | 2,000 pages for 25 spends. The bound was 8 million spends, for each slice and checker | The round's own count is the bound | `TestALyingSeatCannotDrawOutTheSearchForASlice` |
| One follower complains of its checkers | Three of six had no work, and other shards moved 1,914 times an hour | A complaint moves only its own shard | `TestOneShardsComplaintsMoveNoOtherShard` |
| A seat that checks nothing is always first, so all the others seem slow | One checker got 13 shards, where 8 is even | The third seat sets the pace, and mild lag moves few shards | `TestASeatThatSeemsSlowToEveryShardStaysInBalance` |
| A certifier runs from a read-only folder | Its approvals were ignored, and it checked everything itself | The list is read from the folder | `TestTheApprovalThatCameWithAReadOnlyFolderCounts` |

Two more came from reading. `recover` believed three seats against a fourth, though the roster may list a checker that its seat has disowned.
And a second run forgot which other shards were silent (`TestAResumedRecoveryRemembersTheRoundAndWhichShardsWereSilent`).

## What held

- **Crafted checker keys.** A leader checks a licence alone, and a voter among hundreds. If they disagreed, one liar would stop every round.
  They agree on keys and commitments of small order, on all three signature paths. Nothing had tested that, and the simulation's memo checks
  one at a time, so `TestAMessageHasOneVerdictInAnyBatch` was added.
- **Wider storms.** The restart theme, with twice the rate of faults, and with moves, growth, pauses, partitions, blackouts, flipped bits and
  full disks added: 300 seeds. The same with checker processes and their faults: 300 more. None failed, in 562 recoveries. Neither storm was kept.
- **Checkers and `recover` together,** once on real processes: the last seconds were on different checkers, two seats' checkers were dead,
  and every voter restarted after the roster was published. It was not kept, as it takes 23 processes and a minute.
- **An operator who poses as a voter** can make a checker sign only true facts. One who poses as a checker has no licensed key.
- **Sizes.** With 256 shards, a certifier's answer to the operator and its 64 recent rounds are within the bounds on lists and bytes.

## Wrong guesses

- Unanswered calls from the operator would queue up and starve its ballots. A certifier answers five inquiries at once, so the queue drains.
- A checker's seat number, which travels in the field for a shard, would be taken for one. Every reader tests the role first.

## Checks that were changed

| Check | Verdict |
|---|---|
| The simulation's last wait counts a shard's debt to its rate | Looser by that debt: under 9 s in 25 of the 26 cases seen, and under 18 s in one. It is carried across terms, though a new leader's door starts afresh. A shard that stops for good still fails |
| The promise checker's lost logs | Excuse only a spend that the lost log accepted, in rounds dated after the loss. Off unless a loss is named |
| The `lose-*` scenarios allow expiries after the healing | Only of deadlines that the lost log could have promised |
| Planted bugs that moved with the code | The same faults. One is now caught by a unit test, since complaints hide it in a run |

## What is left

- `checkers.json` has no counter, so an old copy of it brings a withdrawn key back. Backups leave it out.
- A shard whose lying leader had a huge cut certified cannot be recovered.
- A shard that comes back between the last look and the roster's arrival is still shut out. That is now about a second.
- A checker that is 150 to 400 ms slow sheds at most a quarter of an even share: nothing, with under four shards a checker, unless one stands by.
- A checker takes slices of any shard, so its bound on memory is a voter's, however few shards it has.
