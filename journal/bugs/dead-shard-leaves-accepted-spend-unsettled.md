# A dead shard left its accepted spends with no outcome

**Fixed in part. Found by** the tester of the core's known limits, a model, and the strict scenario *shard-down-past-deadline*.

**How it showed.** A shard's replicas were killed just after a spend was accepted. At the deadline `keelstone spend` said *unknown*.

**Cause.** *Expired* needs a proof that the state is unspent at the deadline, and only the shard could make one. A spend that had been
certified lacked its proof in the same way.

**Fix.** The leader sends an absence proof ahead of each acceptance, and [the seats carry it](../../docs/design/certification.md#proofs-while-a-shard-is-down)
through the witnesses of the later rounds. What comes out is an ordinary state proof. So neither client changes, and *expired* rests on the
same checks as before: a certified spend has no such proof. `keelstone spend` now says *expired* in the first case.

**Tests.** `TestTheSeatsProveTheOutcomeOfASpendWhoseShardIsDown`, `TestACarriedProofShowsWhatTheLaterRoundHas`,
what is now `TestABusyLeaderSendsEvidenceForEverySpendThatItAccepts`, and the simulation's theme 38. A TypeScript test on real nodes demanded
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

## The second fix

The first left the outcome *unknown* if the shard was overloaded or offered over 5,000 spends a second, if the gateway was lost too, or if the seats had restarted. One cause lay behind all three: the evidence was made only when it was cheap, kept in one place, and first used at the deadline.

- Every spend now gets its absence proof. It is kept as it came, with no index, and dropped once a round has the spend: a witness shows a new leaf's whole path, so it proves a certified spend by itself.
- Three seats get that proof too, and all get a receipt. So any gateway can take over an accepted spend. Three equal receipts include an honest one, and a receipt is the hash of the signed spend, so no forgery has one. No client changes.
- Proofs are fetched when the shard stops, shared out among the seats, and kept without their top eight levels. The deadline then needs no message. Replays go back only as far as they must, 16 subtrees at a time.
- Seats write what they hold of a shard once it has stopped.

**Tests.** These failed before: `TestABusyLeaderSendsEvidenceForEverySpendThatItAccepts` and `TestSpendsAreProvedInTimeThoughAShardsDisksAreFullAndTheSeatsRestart`, as known issues, and the script that restarted the gateways. New ones are `TestASpendWhoseShardAndGatewayAreLostGetsItsOutcomeAtAnother`, `TestTwoSeatsCannotHaveASpendCalledAccepted` and `TestAnAbsenceProofIsPassedFromSeatToSeat`.

**Cost.** Four new messages, and version 7 of the protocol between nodes. A leader sends about 3 KB more a spend, by calculation. At 12,000 spends a second from 8M leaves, on four Zen 5 cores of a busy machine, in alternating runs:

| | Before | After |
|---|---|---|
| Servers' µs a spend | 193, 179, 190 | 199, 211, 191 |
| p99, ms | 1,142, 1,103, 1,119 | 1,137, 1,188, 1,111 |

**What failed.**

- Fetching early was meant to make the disk needless. But a client that has hung up is not fetched for, and may come back after the seats have restarted.
- Sending the proofs from the leader's loop missed the simulated `bursts` on seven seeds of eight. They now leave from one job, while the log syncs, and the acceptance waits for that.
- The simulated load charged 7 µs for any proof, which stood for answering a request. In a real leader's profile, of 27.7 µs a spend, all of the look-up and the absence proof took 2.95. The model now charges 3 µs for a proof and 4 for its answer.
- On seed 3, `shard-surge-4x` now takes 0.3 s for refusals' p99, against 0.2, as the leader's loop lags in the surge's first second. Smaller jobs and fewer screeners did not help. It is listed as open.
- The dearer spend made [an old fault of the lead](slow-sequencer-excuses-itself-as-leader.md) common.

## What remains

| The outcome is still *unknown* if | Why |
|---|---|
| The seats restart within about 3 s of the shard's death, or each has missed a step | Both are [now fixed](../evidence-on-disk.md), but for the cases named there |
| The gateway is lost while a split's new shard is down with a spend that the old one accepted | This is [now fixed](another-gateway-refuses-an-accepted-spend.md) |
| A gateway that was sent the spend stays silent, and has not accepted it on a connection | [It could yet have it logged](other-try-revives-an-expired-spend.md) |
| A repeat of the spend began under six rounds before its deadline | Its client cannot tell that deadline from one that a gateway invented. At 12,000 spends a second this was all that remained: three requests of 207,467. The checker counts it apart, as `repeat-unproven`. The receipts would have to be signed and reach the client |

The fault harness and the end-to-end tests now fail on `unsettled`. That rule no longer counts a retry that was sent after its deadline, nor does `needless-expiry`. Such retries may be the single spends that it once counted for no known cause, but those records were not kept. The simulation's seed 4100767 showed the first case, as every node lost power and the shard's one replica was then cut off.

These were weighed on paper, and rejected:

- Signatures on the acceptance, with the cut. They show that an entry missed its round, but not that the state is unspent. A lying leader could accept a certified spend again, and have it called expired.
- The seats' word that no round added the state. Without an archive they keep no spends, and with one only until it has them. They know nothing of earlier rounds.
- Holding the rounds until the shard is back. One dead shard would stop all the others.

## Tests that expected no answer

Two tests required that a shard with no leader gives no outcome, and now got true ones from the seats. `TestARestartedWalletIsNotToldRefusedOfASpendThatIsLogged` now requires those. `TestRestoredNodesCatchUpBeforeTheyServe` takes a proof that the later state is spent, and still requires that the lookup of any other state fails.

## At 50,000 a second

Two runs on 32 cores, at 4f76f2c8, killed one of two shards at 100,000 spends a second. The second passed, with 1,510,347 spends and 8 late repeats.

The first failed, with 6,522 accepted spends unsettled and one leaf unexplained. Its `bench` had died after 11.5 s: it wrote no report, and its record ends in mid-line. That would explain both. The likely cause is [a crash in the Go client](stream-crashes-on-a-second-expiry.md), which is fixed.

Eight runs at 40,000 a second in all shared the machine with other work, at a load of about 60 on 32 cores. Seven passed. In the other, one accepted spend of 381,700 was `unsettled`. Its record was deleted by the next run, so that is not traced.
