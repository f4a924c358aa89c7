# A replica that is cut from the sequencer delays an outcome

**Found by** the simulation's check `left-waiting`, which allows 1.5 s from the deadline round. A model traced it. It is fixed.

**How it shows.** A shard's only replica is partitioned from the sequencer. Its spend is certified in time, but the client hears so late. With the check's limit lifted in a scratch copy, each client got *certified*, with a valid proof:

| Seed | Commit | After the deadline round | What ended the wait |
|---|---|---|---|
| 9102550 | cc381493 | 2.4 s | The gateway asked the certifiers, 2.6 s after the replica last advanced |
| 7217751 | b9a22078 | 2.0 s | The same, after 4.1 s |
| 7218856 | b9a22078 | 1.7 s | The proof came 1.8 s after the replica last advanced, before the gateway doubted it |

The last two had been listed as unexplained. They pass on cc381493, though the cause below still stood.

**Cause.** The replica gets no round from the sequencer, so it fetches them, about every 1.75 s. In 9102550, rounds 21 to 23 were certified within 0.2 s, just after a fetch. Round 21 had the spend, and round 23 was its deadline. The replica's disk then filled, and it stayed at round 20.

All the while, it reports that it is catching up. The gateway takes such a shard for late and not dead, because asking the certifiers for every proof would add to their work on its backlog (`attendAccepted` and `stopped`, in `internal/gateway/dispatch`). It asks them no sooner than 2.4 s after the shard last applied a round. The check's 1.5 s can end before that.

**Wrong guesses.** The first two seeds both had two lying certifiers, and the third had a split. The gateway's rule involves neither.

**Fix.** Both causes were mended.

- A replica whose rounds come only when it asks now asks a peer at every tick. It had waited each time until the next round was overdue.
- Past a deadline, a gateway with at most 256 requests in flight asks the certifiers once a shard that is catching up has applied no round for 1.2 s. A busy gateway waits as before, since [a real backlog's](../catching-up.md) rounds take that long, and all their proofs would load the certifiers.

Asking at the deadline itself was rejected: a shard that still applies a round every second will send the proof.

**Cost.** Four small requests a second from such a replica.

**What remains.** A busy gateway still waits 2.4 s if a shard that is catching up stops just at a deadline. `TestOpenABusyGatewayIsOnTimeThoughAShardStopsWhileItCatchesUp` shows that.

**Tests.** `TestAnOutcomeIsOnTimeThoughALoneReplicaIsCutFromTheSequencer`, `TestAReplicaThatHearsNoSequencerHasEachRoundWithinATick` and `TestAFewOverdueProofsAreSoonAskedOfTheSeatsIfTheirShardStopsCatchingUp`. Each failed before.
