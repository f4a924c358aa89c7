# A client that used `return_accepted` got no proof while its shard was down

**Found by** a tester (a model) of the [carried proofs](dead-shard-leaves-accepted-spend-unsettled.md). The core's tester, a model, found the second request's case by reading.

**How it showed.** Forty spends were accepted, and their shard was killed. At the same gateway, polls got no proof for any. Sending the spend again 3 s later ended *unknown* for 23. All 26 calls that stayed open got a proof.
Of two open requests for one spend that had not joined, the first got its proof, and the second ended *unknown*.

**Cause.** The gateway forgot a spend's absence proof when one request was certified, or when nobody listened. Lookups never asked the seats to carry one,
and a repeated spend asked only at the deadline, which its shorter life might not reach.

**Fix.** Such a proof is kept for its 16 rounds, as a spare. While the shard is down, a lookup or a repeat of a decided spend has the seats carry it to the newest round.
An *unspent* from that is held and confirmed as any other. The seats are asked at most once a round for a state. No message is new.

**Tests.** `TestEachRequestForASpendGetsItsCarriedProof` and the five cases of `TestAClientThatComesBackGetsACarriedProof` failed before.
The tester's script now gets a proof for every spend, by polling and by sending again.

**Cost.** A gateway now fills more of its 64 MiB for these proofs in plain use, up to all of it. The spares are all dropped when an awaited proof needs the room,
so a busy gateway keeps them for less than 16 rounds. The effect on speed was not measured.

**Limits.** A spend that is sent again after its deadline counts as a new one, unless the gateway saw it certified, and a shard that is down takes none. A lookup gets its proof then.
