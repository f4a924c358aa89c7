# A long list's first burst was taken for a flood

**Found by** a tester (a model), as a lead. The test below first showed it.

**How it showed.** With a round trip of 40 ms and an ordinary token, the gateway closed the stream of a list of 9,000. That leaves every spend on it in doubt.

**Cause.** A list sent 8,192 requests before any refusal could tell it the token's rate. Such a token could be refused only 4,000 times at once.

**Fix.** On its streams, a caller may be refused for its rate 16,384 times more. That allowance refills only at its own rate. Lists now also [begin with fewer](list-outruns-a-narrow-link.md), but released SDKs and callers of `Stream` do not.

**Test.** `TestABurstFromAfarIsNotHungUpOn` took two connections before.

**Cost.** A flood on a stream draws that many more refusals before it is first hung up on.
