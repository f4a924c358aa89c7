# Review of attestations, the lead and asking again

A model review, by a model that wrote none of the change. It read the code, and wrote a test for each attack that it could think of.
Every figure is from the deterministic rigs. None is from real machines.

## What broke

Each test is in `internal/shard/liars_test.go`, and failed before its fix.

| Attack | Before | Fix | After |
|---|---|---|---|
| A replica of one shard relays an empty offer in another's name, with a huge cut | Certified. A cut never goes back, so shard 0 and shard 1 were lost for good | A relay counts only from a replica of one end's shard | Ignored |
| Two liars ask for every entry and part again, as fast as the pacing allows. 800 spends a second on a link of 1,000 | 3,216 of 8,000 certified, and 1,248 expired | A seat gets each again once a second at most | All 8,000 |
| Two liars stop echoing whoever leads, beside one honest seat 200 ms away | 12 changes of leader in 25 s, with no end | The move that overrides rests discounts the gap between the third and the fifth seat | At most 2 |
| A sole shard's slice is spoiled on its way to one seat, and the liars are silent | Kept through every ballot, so rounds stopped | See below | Built again |
| One honest seat is slower than a ballot, and the liars cast doubt | Built again in every ballot, so rounds stopped | See below | Certified |
| A split takes 3 s to certify | The lead moved twice | That wait is not the leader's lateness | It stays |

The harsher simulation found one more, at seed 891. A leader skipped two rounds that its first spend could spare, and the spends behind its split then expired while that was certified.
A leader now leaves four rounds for a split that waits in its log.

**Keeping a slice.** The rule was "keep it unless three seats doubt it". With two liars, no threshold works: at three they can add or withhold the two that decide, and at one
they decide alone. So no seat is asked. A build gets one new ballot, the next two, and so on up to eight. A slice that all seats got wrong now costs one ballot more than it did.

**Resends.** Pacing by the window's rate was set aside on paper: that rate collapses exactly when an honest seat has lost a part.

**The lead.** Liars can make a replica's time to five seats that to the third honest seat or to the fifth. Comparing the leader's third with a follower's fifth takes that from them.
It also hides real differences between sites, so it is used only where no rest bounds the moves. Liars can still cause one move for each rest that ends.

## What held

- **Safety.** No way was found to an unsigned leaf, a rewrite, a wrong count or a fork. A voter makes the fact itself from the header and its parent, so an attestation can only be used where it is true.
  A checker holds a spend's last round against the round in the statement.
- **Replay.** An offer's footing is its round, range, parent's cut and roots, and its cut is always of marked entries. Each field has a planted bug.
- **Shard 0's records.** A round's cut can hold only records of earlier rounds, or of ballots that its base outranks. This was argued, and not tested apart from the simulation.
- **Memory.** Offers, builds, early attestations and pulses are each bounded by shard or by seat.
- **Asking again, and `grow`.** Read, and not broken. No new attack was written for either.

The simulation's rogue sequencer now gets true attestations and misuses them: 1,019 forgeries and 84 true proposals in 30 seeds. Liars now attest blindly, where they used to
attest honestly unless asked twice. Twenty bugs are planted for this: the simulation catches seven, and named tests the rest.

| Draft that failed | Its test |
|---|---|
| No round while every busy shard is out | `TestRoundsGoOnWhenTheOnlyBusyShardDies` |
| Any step on the parent's roots | `TestALateOfferIsNotTakenInTheNextRound` |
| A window opened by acknowledgements | `TestLiarsCannotHideASlowCertifierFromTheWindow` |
| Age counted from acceptance | `TestASickLeaderCostsNobodyTheirSpend` |
| One back-off for the shard | `TestALeaderThatSickensAfterAFloodYieldsThoughAllRest` |
| A last round inside the deadline | `TestALastRoundInsideTheDeadlineIsRefusedAndHoldsUpNothing` |

## Tests that had been replaced

| Test | Finding |
|---|---|
| The simulation's excuse for a short committee | It had grown from one round to 3 s. It is one round again |
| Its check of calm slices | It let off any step whose round was sealed, so nearly every last step. Now only on slow networks |
| `TestOneSlowStepDoesNotLowerTheRateForGood` | It had stopped requiring the slow spends to be certified. It does again |
| `TestAShardIsNotAskedToBuildOnItsUncertifiedSplit` | Deleted with no successor, which hid the last fault above |
| `FuzzExchange` | Its seed answered only a probe. It now answers the spend and the lookup too |
| `TestASlowShardIsNotStarvedByShortRounds` | Deleted, and the design no longer meets it. See [attestations](../attestations.md) |
| The simulation's `Pending` | Allowed for any state that may ever have been logged, and never required. Left so |
| The rest | As strict, or about machinery that is gone |

## What is left

- A cut is not attested. A lying replica, or a retired key that a stale roster still admits, can offer one that skips or outruns its own shard's log. That was so before.
- While a split waits 3 s for its certificate, its shard refuses about a third of its spends: 260 of 804. None expires.
- A lookup is as fresh as its gateway's newest round. When leaders answered, it was as fresh as the shard's. A client that changes gateway needs `min_round` to be sure of its own proof.
