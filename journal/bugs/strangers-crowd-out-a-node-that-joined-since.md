# One stranger could crowd out the caller that would stop a fork

**Found by** the models that let a node which joined since show [its roster](old-copies-hang-up-on-nodes-added-since.md) and [its round](rotation-silences-a-holder.md). Both recorded it as a cost.

**How it showed.** Eight idle connections from one host held every place for introductions, for longer than a cold start listens. One forged round every 100 ms used up the check of rounds.

**Cause.** Both rations were first come, first served, among all strangers together.

**Fix.** Introductions wait in a lobby, as handshakes do: each host has one place in the line, and a flood displaces only itself. The second ration is deleted. The first already bounds that work, which now runs off the loop.

**Tests.** `TestAFloodOfStrangersDoesNotCrowdOutANodeThatJoinedSince` and `TestAStrangersRoundCountsThoughAnotherHasJustShownAForgery`.

**Cost.** Strangers can have 25 rounds a second verified, up from 10, and hold 32 MB, up from 16.

**What remains.** A flood from 16 hosts or more, or from the caller's own, still acts as a cut link, and [no node can wait for a stranger that is cut off](../going-back-unseen.md). Holding the start for as long as a flood lasts would let anyone keep a network down. After a fork, strangers who show true rounds can also fill the two places in which a late caller's older round waits to be compared.
