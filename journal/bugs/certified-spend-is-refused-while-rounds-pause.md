# Another gateway refuses a dead shard's certified spend while rounds pause

**Fixed. Found by** the tester of the core's fixes, a model, on real processes. It is a gap in [an earlier fix](another-gateway-refuses-an-accepted-spend.md), and the release has it too.

**How it showed.** A shard and its clients' gateway died, and rounds paused: three certifiers were down, or the sequencer's candidates died after a round was locked. Another gateway refused 20 of 20 certified spends as *no quorum*, on every retry, though its lookups proved them all.

**Cause.** A gateway asked the seats about a spend, and waited for their proof, only while five of them could confirm its newest round. Only an absence needs that. Three seats can name a receipt, and a spent state stays spent.

**Fix.** It asks whenever three seats are up and its site is not isolated. If it can confirm nothing and has no replica to ask, it still waits for the seats, but only for a spend that its newest round covers, and only as long as for any overdue proof. Any other spend ends at once as before, since rounds may be going on elsewhere. Lookups are unchanged.

**Options.** Dropping the condition altogether was rejected: a gateway that hears nobody would hold its clients, who could do better at another.

**Cost.** In such a pause, a refusal of a dead shard's spend waits for one question to the seats, 500 ms at most. A covered spend that they do not prove is *unknown* 750 ms later than before, or later still while they are sending many proofs.

**Tests.** `TestADeadShardsCertifiedSpendIsProvedWhileRoundsPause` fails without the fix in all four cases. `TestAGatewayThatCanConfirmNothingEndsASpendThatTheSeatsDoNotProve` and the two tests of a gateway that is cut off guard the other side.

## A deadline that was not the gateway's to promise

The first fix also told such a client *accepted*, with the old deadline. The fault harness then failed in one episode of power cuts: a repeat of a spend that had been certified in round 12 was promised round 20, by a gateway that had just restarted and was out of touch, and got its proof 2.3 s after that round. This cause is read from the record and the code; the run was not repeated.

A gateway that is out of touch cannot tell whether a deadline is still to come. So it now promises none, as before the fix, and only fetches the proof. The test had expected the acceptance, and now requires that none comes.
