# A gateway that was cut off said *unspent* of a certified state

**Found by** the tester of the clients' known limits, a model. A review had noted it.

**How it showed.** One machine, with a gateway and a follower, was cut off from the other nodes. For 29 s after a spend was certified
elsewhere, new clients got a verified *unspent* there. Its `/health` stayed 200.

**Cause.** When no rounds come, a gateway cannot tell a pause from a cut by that alone, and it took both for a pause.

**Fix.** It says that something is absent only while it is *in touch*: a round has come within 1.5 s, or it hears a set of nodes that
every new round needs one of, and they have no later round. Those are three certifiers, or most of shard 0's replicas. Otherwise it
refuses an *unspent* as *no quorum*, which every released SDK takes to another gateway. Its health fails once rounds count as paused
too. Failing it on any pause was the obvious fix, and would take every gateway out of a balancer just when they must refuse spends.

**Test.** `TestOnlyAGatewayThatIsInTouchSaysUnspentOrNotCertified`.

**Cost.** No *unspent* while five certifiers and most of shard 0 are down together, where there was one for 30 s.

## What remained

[A later fix](unspent-is-out-of-date.md) closed the first and the third of these.

- For 1.5 s after a cut, a node still counts as heard, and *unspent* can be up to that much out of date.
- A lying gateway can give a new client an *unspent* that is up to 30 s old.
- A mirror is behind by its archive's delay, and one whose archive has stopped says *unspent* for 30 s.

All three can be fixed, but not by the gateway alone: the client must get five seats' word, given after it asked, on which round is
the newest. That is a new protocol, and was not tried. Holding each *unspent* until the next statuses arrive would close only the
first, for about 125 ms on every lookup; it was weighed on paper. No protocol can stop a state being spent just after the answer.

**Checked by a new tester (a model), who found the remainder larger than stated.** A gateway whose rounds come 8 s late counts as in touch, since a round is dated by its arrival. A mirror that has lost its archive could see that for itself. Both are fixed: see [the gateway](lagging-gateway-says-unspent.md) and [the mirror](mirror-that-lost-its-archive-says-unspent.md).
