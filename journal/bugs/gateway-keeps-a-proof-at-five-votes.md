# A gateway could keep a proof at five votes

**Found by** [a review](../reviews/stored-proofs.md), by a model.

**How it showed.** A proof with five votes [needs a refresh after one replacement](stored-proof-fails-after-one-replacement.md). An honest gateway cut a spent state's proof to five to save a datagram, and a lying one could do so to every refresh.

**Cause.** Spare votes were taken for something that an answer can do without, and `refresh` took the first answer that verified.

**Fix.** Only a confirmed *unspent* is cut to five. A refresh that gets five asks the client's other gateways in turn, until one has more or a call fails.

**Tests.** `TestLateVotesAreLeftOutOnlyToSaveAnUnspentADatagram`, `TestOneGatewayCannotKeepARefreshAtFiveVotes` and `refresh.test.ts`. The first replaces a test that required the cut.

**Cost.** A proof within 130 bytes of a datagram's end takes another, and if that is the third, a new address takes another round trip. While two certifiers are down, a refresh makes a call to each gateway.

**Not changed.** A spend takes the first proof that verifies, so a lying gateway can still give it five votes until it is refreshed.
