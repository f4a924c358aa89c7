# A network that was moved and upgraded in one stop waited for its checkers

**Found by** the tester of the fixes to cold starts, a model. Those fixes caused it.

**Cause.** A node on copied data doubts a peer that has no round. Checkers had just joined the peers that are asked, and those of the last
release stored none.

**Fix.** Checkers are not doubted for that. One that has run this release and finds its disk empty still says so, and is waited for.

**Test.** `TestACopiedNetworkStartsBesideCheckersThatHaveNoRound`. **Cost.** None found.

The same tester showed that `TestOnlyACertifiedRoundIsVouchedFor` had come to pass for another reason, the new wait for a liar. It now
requires its own.
