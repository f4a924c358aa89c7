# Another gateway refuses a dead shard's accepted spend

**Fixed. Found by** the testers of the seats and of outcomes, both models, on real processes. A model found the third case while tracing [a run of the tester of repairs](../reviews/clients-under-repairs.md#on-the-last-servers-but-one-change).

**How it showed.** A shard and its gateway died. Clients sent their accepted spends to a healthy gateway, which refused them as *no quorum*, although the seats held the proofs.

| Case | Cause | Fix |
|---|---|---|
| The gateway had been frozen, or cut from the shard, for 16 rounds | It asked the seats only for 16 rounds after it last saw a leader, and took that for the shard's death | It always asks while the shard has no leader. The guess is deleted |
| The old shard had accepted the spend just before a split, and the new one died | Seats looked only among the receipts of the shard that owns the state now | They also look among all that are older than that shard, and say whose receipt they found |
| Rounds of 250 ms | A deadline is then 2.5 s, which a client can spend on a silent gateway. Seats named no receipt after its deadline, so a certified spend had no proof until its shard was back | Seats name a receipt for as long as they keep its witness. A repeat after the deadline gets the proof, if that shows its state spent |

**Short rounds, on real processes.** A shard and a gateway were frozen or killed, and the last 40 spends were sent to the other gateway 2.5 to 3.5 s later. The release refused all 60 accepted ones, though they were certified. Now all 60 get their proofs. A first guess was that the gateway's own wait for a silent leader uses up the deadline, but with repeats after a second the release proved every one. It also did with any two of the three replicas down. That run's records were not kept, so this explains its symptom and may not be its cause.

**Options.** Taking the time of death from the certified cuts was rejected: a quiet shard's cut stands still while it lives, and its last accepted spend may be in no round. Searching every shard's receipts was rejected for its cost: at the peak that is 2.4M of them for each question, for as long as any shard is dead. A seat that has just started does that for 16 rounds, as it does not know when a shard was born.

A repeat after the deadline is never told *expired* this way. Its spend could be logged afresh, so it is refused as before.

**Cost.** While a shard has no leader, each refusal of its spends waits for one question to the seats, now also after 16 rounds. That is up to 50 ms and a round trip, or 500 ms if three seats have just fallen silent. Its lookups are passed to the seats too, without waiting. The answer to that question has a new form.

**Tests.** `TestAGatewayThatHasLongMissedAShardProvesItsAcceptedSpends`, `TestAGatewayThatHasLongMissedAShardAnswersLookupsOfItsLastSpends`, `TestASpendThatWasAcceptedBeforeASplitIsProvedThoughTheNewShardDies`, `TestARepeatAfterItsDeadlineGetsADeadShardsProofOnlyIfItWasCertified`, `TestASeatNamesTheShardThatAcceptedASpendBeforeASplit` and `TestASeatNamesASpendsAcceptanceForAsLongAsItCanProveItsOutcome`. The last replaces one that required a seat to forget a receipt at its deadline, and to name none of another shard.
