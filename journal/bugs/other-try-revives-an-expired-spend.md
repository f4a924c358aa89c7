# A client's other try can revive its expired spend

**Found by** reading (a model), for the causes of the checker's rule `revived` that need no liar.

**How it showed.** A spend is accepted, its outcome is overdue, and the SDK tries a second gateway too. That one cannot reach the shard, and holds the spend for up to 10 s. The first proves the expiry, and the wallet hears *expired*. The second then reaches a leader, which logs the spend again.

**Cause.** `Request.confirm` closes its other tries without their answers. A gateway sees that only for a single call over HTTPS, or if the whole stream closes.

**Fix.** Both SDKs give the other tries a round and 250 ms to end, before the lookup that confirms the expiry. If one has not, the outcome is *unknown*, marked unproven.

**Cost.** That wait, and no *expired* beside a silent gateway that was sent the spend. At first that included the gateway that had accepted it, so a frozen one turned *expired* into *unknown*. A gateway never sends an accepted spend again, so the connection that brought the acceptance is no longer waited for. A datagram's try still is, as its repeats may wait in that gateway's socket.

**Left.** A try that was lost with its connection, or given up at its time limit, may still be on its way. Counting those would leave no *expired* after any broken connection.

A leader could turn away a spend that came to its gateway before the shard's latest expiry. That was not built: it adds a field to every spend between nodes, and misses a try that leaves just before its client hears of the expiry.

The fault harness and the end-to-end tests used only to count `revived`. They now fail on every one. None of their scenarios brings a shard back just at a deadline.

**Tests.** `TestAClientsOtherTryDoesNotReviveItsExpiredSpend`, which failed without it, and three traces for both SDKs.

## A try that was lost

The first connection breaks, a second try expires, and the first one's bytes then reach the gateway. That is [now closed](../what-a-record-can-vouch-for.md). This is the first attempt.

**Tried, in Go.** A request that had lost a try, other than the one that was accepted, ended *unknown* in place of *expired*. That passed the test's first case. It failed the second, in which the lost try is an earlier call's, so it was undone.

**Why it was not taken further.** A client cannot tell a try that is gone from one that is late, and waiting does not help, as no delay is too long. It would have to give up *expired* for every spend that it sends again, for every repeated datagram, and for every call whose gateway dies. That breaks the promise that an accepted spend is certified or explicitly expired. A shard cannot tell either: the late try has the same bytes as the new send that *expired* asks for. Only the signature can tell them apart, and a spend with a last round does.

## The other try succeeds

A run of *power-cut-archive-slow* failed with `unanswered`: a spend with deadline 14 was *certified* in round 15.

| Seconds | Event |
|---|---|
| 7.2 | The spend is accepted. Its shard then loses every disk, in a loss of power to every node |
| 35.2 | A repeat of it is told of that acceptance, from the seats' receipts. The new log begins 0.8 s later, without the spend |
| 39.2 | Round 14 is certified |
| About 39.4 | The SDK tries the second gateway, 4.25 s after the first: a round, 250 ms, and three rounds for an outage's late answers. The new log takes the spend |
| By 39.4 | The first gateway proves the expiry. The SDK waits for its other try |
| 40.2 | That try brings the proof from round 15 |

A history does not show tries, so the fourth and fifth rows are inferred. Four other repeats that were accepted between 34.9 and 35.5 s were certified in just the rounds that 4.25 s predicts, and another request for this state heard of the expiry at 39.4 s.

The SDK did what this entry's fix asks of it. But the checker took any binding after the deadline for an expiry that was never announced, as the result did not say that there had been one. `Result.Revived` now does, and so does the history. The checker takes such a binding only if it is so marked, if the spend's log was lost, and if its proof came within 1.5 s of the deadline's certificate. An unmarked one fails as before.

**Tried.** Excusing every prompt binding after a loss needed no mark. It would have passed a gateway that hides an expiry by sending the spend again.

**Not built.** A gateway can see that a restart has passed an entry, and could send the spend again at once. That would spare it the 4.25 s, or the expiry. It would not end the race, as a shard can come back just at the deadline.

**Tests.** `TestASpendThatItsOtherTryRevivesIsCertifiedAndSaysSo` plays the last four rows with real gateways. `TestALateBindingStandsOnlyAfterALossAndAnExpiryThatWasToldInTime` is the checker's.
