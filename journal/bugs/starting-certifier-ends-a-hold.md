# A certifier that started during a hold ended it

**Found by** the core's tester (a model).

**How it showed.** Three seats' checkers were down, so a round was [held](../../docs/design/certification.md#the-hold). After 30 s one of those seats' certifiers was restarted. The round was certified, and a live shard's accepted spends expired. So they did when a dead certifier came back before its checker, and could when every node was restarted.

**Cause.** There were two.

- Dues are not stored, and a certifier that had not yet been sent any took that to mean that nothing was due. One that had been paused or cut off likewise took every shard for down.
- The four sound seats charged the wait to the shard, which was not to blame. After 20 s only the other three held the round, so any one of them could end it.

**Fix.** A starting certifier takes every shard to be up, and all that is marked to be due, until it is sent dues. Marks are stored and merged from peers already. Time in which it hears from no replica is no shard's silence. Seats tell the sequencer which holds they cannot attest for, and while three are away or say so, nobody charges the wait. That stops no round that could have gone on, as those three would not vote for it.

**Tests.** `TestAStartingCertifierHoldsTheRoundUntilItKnowsTheDues`, `TestACertifierThatWasCutOffDoesNotTakeAShardForDown` and `TestAWaitForSeatsThatCannotAttestCostsTheShardNothing`. In the tester's three cases on real processes, all 70 spends are now certified.

**Cost.** Two optional fields in the protocol between nodes. A certifier that starts while a shard has uncertified entries may withhold its vote until that shard's next mark, normally under 250 ms. If the shard is down that takes 5 s, and the rounds wait if the vote is the fifth. That [got other shards' spends refused](restart-beside-a-dead-shard-refuses-the-others.md).

**Not taken.** Storing the dues would not help a certifier that was down when they were sent.
