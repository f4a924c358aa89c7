# An honest gateway or mirror said *unspent* of a state that was certified just before

**Found by** the testers of the clients, models. The README had admitted it.

**How it showed.** A spend was certified, and a lookup that began afterwards gave a verified *unspent*: for 1.5 s at a gateway that had
just been cut off, and for up to 6.5 s at a mirror.

**Cause.** Both took recent news for present news. Nothing that is heard before a lookup comes can show what was certified until then.

**Fix.** A gateway holds a proof of *unspent* until nodes that it polled after the lookup came rule out any later round. If their
round is later than the proof's, it asks the shard again. Lookups share polls, at most one in 20 ms. This replaces
[the rule for a link that has healed](healed-gateway-says-unspent.md). No message is new.

A mirror has nobody to poll. It holds the lookup until it has a round that closed after the lookup came, as every round that was
certified before then is older. That rests on its clock: one that is behind by more than a round can still give an older answer.

**Tests.** `TestAGatewayThatWasJustCutOffCallsNoSpentStateUnspent` and `TestUnspentReflectsEveryRoundThatWasCertifiedBeforeTheLookup`.
`TestAMirrorSaysUnspentOnlyWhileRoundsReachIt` required *unspent* from a round older than the lookup, which was this bug. It now
has a round arrive late, and wants *spent* for that round's state. The checker's rule `stale` is no longer excused.

**Cost.** At a gateway, *unspent* takes a round trip to the committee and up to 20 ms more, and each polled node gets up to 50 more
small messages a second from it. A gateway that hears only the sequencer refuses. A proof that shows a state spent is verified, and
does not wait. At a mirror, *unspent* takes up to a round and the archive's delay, and is refused if that is over 4 s and a round.

**A wrong guess.** The first version looked at held proofs only when a node spoke. A lookup that was sent again, and had been confirmed
meanwhile, waited 50 ms for nothing, which `TestASlowReplicaLosesItsShareOfLookups` showed.

## A liar

A lying gateway can still give a new client an *unspent* that is 30 s old.

**Tried: the mirror's rule in the Go client,** so that *unspent* must be from a round dated after the lookup began.
`TestOpenALiarCannotCallASpentStateUnspent` then passed, and five other tests failed. No *unspent* could be had while rounds were paused,
and otherwise each lookup had to wait for the next round. A phone whose clock is 15 s fast would get none at all, and one whose clock is
slow would be as exposed as now. It was undone.

**No rule for a client that only listens can do better.** A pause of 20 s, and a liar that has withheld 20 s of rounds, show it the
same bytes at the same times. It must say *unspent* in both or in neither. In a pause, a nonce that five seats sign would tell them
apart. That would put the committee's signatures on the path of every lookup, and change the datagram of both SDKs. It was not built.

A caller that needs this can have it while rounds go on. It spends a new state of its own, and passes that round as the lookup's
minimum. No round from before it signed can hold that state. That costs a round and a leaf for ever, so it is not the default.

**The liar's half is fixed too:** five seats now [sign each lookup's nonce](../confirmed-lookups.md).

**Closed** for a liar too, by [confirmations](../confirmed-answers-in-the-client.md): `TestALiarCannotCallASpentStateUnspent`.
