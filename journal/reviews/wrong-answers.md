# The known risks of a wrong answer

This takes up each open report that might hide a wrong answer, reads two changes to the sequencer's lease, and compares three removed tests with their successors. The reader wrote none of them. The worst was a fork by `recover`, which has [its own entry](../a-recovery-keeps-the-record.md).

## A true voucher seemed counterfeit

A history is checked by looking up its deals' legs. An *unspent* from before a deal made that deal look invented, and a till declined good money.

The report blamed any lagging gateway, which was too wide. By default a client takes only an *unspent* that five seats confirm. It takes a client with a maximum age, and a mirror or a gateway that leaves the confirmation out. `Export` had the same fault: it packed the old proofs, and `Verify` then called the file counterfeit.

| Fix | Verdict |
|---|---|
| Call every undecided deal *unsettled* | A till would retry for ever on an invented deal with a distant last round |
| Ask for the deal's last round | Every fresh voucher would wait up to a minute |
| Confirm every lookup | An issuer could no longer check refunds at a mirror |
| **Ask again, with a confirmation, before the verdict** | Chosen. A true voucher costs nothing more, and a false one a second call. With only a mirror, `Collect` says *unsettled* |

## Four seeds

None is a wrong answer. Three pass today whatever the cause, as timings have shifted, so they were traced on the commits where they failed.

| Seed | What the client got | Cause | State |
|---|---|---|---|
| 13007900021 | A true *spent*, as of the round before the gateway's newest | The seats carried a proof only to the newest cut | Fixed in 8e2b3283, with no test. That line alone mends the seed. `TestACarriedProofIsNoOlderThanTheGatewaysNewestRound` fails without it |
| 18008100225 | Its outcome late | A split's new shard had no leader and stood still, and the gateway gave it 4 s | Shortened to 1.2 s in b05b020d |
| 13000000040 | The same | A restarted replica reports round 0, and then its stored round. The gateway took that for an advance, and waited again | Fixed here |
| 8107688 | A true *expired* | After a round had stalled for about 2 s, the leader expected as slow a step again, and finished four rounds empty in advance. Its shard then went down for the spend's other five | Fixed later: the times of steps are forgotten in any outage. On that commit, dropping the one time that spanned the stall passes the seed. `TestStepsThatAStalledRoundHeldUpFinishNoLaterRoundEarly` has the rule |

An earlier reading guessed that 13000000040 needed a wider exception in the check. That would have hidden a fault of the gateway.

## Two changes to the lease

**2c582446, which lets an offer be repeated,** is sound. Only an offer that moved the lease starts a rest that binds, so seven candidates move it at most 14 times in 30 s. Two liars can raise neither complaint. A replica that gave the lease up for a cut link, and gets it back, still sits on that link for the rest of its 30 s.

**c3b7a17e, in which an outdated sequencer offers its lease,** is sound too, but rested on a rule that was not. An outdated candidate never stood. So if all were outdated, as when one full disk holds their folders, the sequencer's next restart stopped every shard, though only a split needs the new roster. `TestRoundsGoOnThoughNoCandidateCanTakeTheRoster` failed.

Letting them stand last would not do: each would take up the other's offer, and the lease would go round for ever. So one stands once it has heard no sequencer for as long as makes a pause.

## Removed tests

| Removed | Its outcome | Now required by |
|---|---|---|
| `TestAReplicaThatReachesFourSeatsIsUnsure` | No *unspent* on four seats' word | `TestFourSeatsConfirmNothing` and `TestNoUnspentWhileThreeSeatsCannotNameTheirMarks`, since the gateway now asks the seats. The test that took its place in the file is about something else |
| `TestALoneFollowerSaysUnspentOnceTheSpendsThatItMissedHaveExpired` | A refusal until the deadline, and then *unspent* | Its successor shows only the seats' and the replica's parts, and no test of the gateway crossed the deadline. Added: `TestAReplicaThatLacksTheLogSaysUnspentOnceItsLastDeadlineHasPassed` |
| `TestTheOperatorOwnsOnlyTheTermOfShardZerosRestart` | The operator sequences only for a restart | `TestTheOperatorsStoredClaimVerifiesAndGivesNoAuthority` and `TestTheOperatorSequencesOnlyARestartThatIsHonoured`. Neither had another shard's restart. Added: `TestTheOperatorDoesNotSequenceForOneLostShardWhileRoundsGoOn` |

The third outcome is wider by design: a seat also heeds the operator for any honoured restart once rounds have paused.

The planted bug `gateway-takes-any-statement` is still caught, by `TestTwoBadSeatsDelayNoLookup`.
