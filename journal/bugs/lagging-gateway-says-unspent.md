# A gateway whose link was late said *unspent* of a certified state

**Found by** the tester of the fixes to clients' answers, a model.

**How it showed.** What one machine received became slowly later, up to 8 s. Rounds and statuses still came as often as ever. Its
gateway gave a verified *unspent* 6.5 s after the spend was certified, and passed its health check.

**Cause.** [The earlier fix](cut-off-gateway-says-unspent-of-certified-state.md) dated rounds and statuses by their arrival. That
a message has just come says nothing of when it was sent.

**Fix.** Only a round trip can date a message without trusting a clock. The gateway answers each status of a certifier, or of a replica
of shard 0, with a poll that carries its own time. The answer repeats that, with the node's newest round, and counts from the time of
the question. An answer that names a later round counts once that round has come. The rule about whose word is enough is unchanged.
Health now fails after five rounds out of touch, whether or not late rounds keep coming.

Dating rounds by their headers was weighed. A gateway with a fast clock would then refuse for ever, and the late statuses would still
have passed for a pause.

**Test.** `TestAGatewayThatHearsEverythingLateSaysUnspentOfNothing`.

**Cost.** Two small messages for each status: about 80 a second for a gateway. A gateway whose round trip to the committee is over about
1.25 s says *unspent* only now and then, or never. A node that is held back at its start answers no poll, so it no longer counts.

**A wrong guess.** The first version took times below zero for "never". The gateway's clock is negative under `testing/synctest`, and
a dozen tests of datagrams refused every lookup.

The answer could still be 1.5 s out of date, [until a later fix](unspent-is-out-of-date.md).
