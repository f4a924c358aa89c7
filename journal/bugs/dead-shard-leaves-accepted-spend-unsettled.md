# A dead shard left its accepted spends with no outcome

**Fixed in part. Found by** the tester of the core's known limits, a model, and the strict scenario *shard-down-past-deadline*.

**How it showed.** A shard's replicas were killed just after a spend was accepted. At the deadline `keelstone spend` said *unknown*.

**Cause.** *Expired* needs a proof that the state is unspent at the deadline, and only the shard could make one. A spend that had been
certified lacked its proof in the same way.

**Fix.** The leader sends an absence proof ahead of each acceptance, and [the seats carry it](../../docs/certification.md#proofs-while-a-shard-is-down)
through the witnesses of the later rounds. What comes out is an ordinary state proof. So neither client changes, and *expired* rests on the
same checks as before: a certified spend has no such proof. `keelstone spend` now says *expired* in the first case.

**Tests.** `TestTheSeatsProveTheOutcomeOfASpendWhoseShardIsDown`, `TestACarriedProofShowsWhatTheLaterRoundHas`,
`TestAnAbsenceProofGoesAheadOfEachAcceptance`, and the simulation's theme 38. A TypeScript test on real nodes demanded
the old *unknown*, and now demands a proved *expired*. The test of a false cut took the first spend with no proof to be that cut's, and now checks each one that was logged.

**Cost.** Three new messages. Up to 5,000 spends a second, a leader makes and sends two proofs for each spend, where it made one. A seat holds
up to 32 MiB more for each shard, and a gateway 64 MiB. A gateway can keep one of a seat's cores busy with requests. The effect on speed was not measured.

**What failed.** A seat's answer first went as bulk data, which the transport refuses from a certifier. The simulation has no such bound, so only
real processes showed it. It then gave every certifier a data lane, with its memory, at every node. `TestACertifierGetsOnlyTheLaneThatItNeeds` caught that, and only gateways now grant one.
The new messages also change the simulated load's random draws, so that other seeds miss targets that were open already. Three of them were
missed on these many of 24 seeds. The scenarios run far above 5,000 spends a second, so they send absence proofs only as they start.

| Target | Before | After |
|---|---|---|
| `slow-committee-in-400-mib`, the failing spell | 3 | 7 |
| `very-slow-disks`, expired or unknown | 6 | 8 |
| `weak-certifiers`, either wait | 1 | 5 |

The first is now missed on seed 1, the only one that every run played. So that it stays required, a scenario now goes on to the first seed that no
known miss excuses. The lists of seeds were brought up to date, which is no fix.

## What remains

| The outcome is still *unknown* if | Why |
|---|---|
| The shard was overloaded, or offered over 5,000 spends a second | A choice of cost. At 150,000 spends a second, the proofs would double the leaders' traffic to the gateways, and ten rounds of witnesses would take about 1 GB of each seat. That is by calculation, and was not tried |
| The gateway that took the spend is lost too | No other has its absence proof. The client could hold that, which needs a change to the API |
| No one seat has every step since the acceptance | Witnesses are in memory, and each round needs only five seats. Passing a proof from seat to seat was not built |

These were weighed on paper, and rejected:

- Signatures on the acceptance, with the cut. They show that an entry missed its round, but not that the state is unspent. A lying leader could accept a certified spend again, and have it called expired.
- The seats' word that no round added the state. Without an archive they keep no spends, and with one only until it has them. They know nothing of earlier rounds.
- Holding the rounds until the shard is back. One dead shard would stop all the others.
