# A roster's made-up seats approved a quorum start

**Found by** a [second reader](../reviews/quorum-start-and-tables.md) (a model).

**How it showed.** The roster gave two seats keys that no handover had seated. With their word, three true approvals ended the wait for silent nodes.

**Cause.** Approvals were counted among the roster's certifiers, and the network's operator signs that alone.

**Fix.** Only keys of the committee in office count, as of the newest round that the node has been shown.

**Test.** `TestMadeUpSeatsApproveNoQuorumStart`.

**Cost.** None to an honest network: a newcomer that is not yet seated has no intact data either.

**What remains.** The roster still says whom a cold start waits for. Whoever signs it can leave a gateway or replica out, as a true operator must be able to.
