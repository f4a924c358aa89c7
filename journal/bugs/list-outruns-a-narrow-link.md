# A list ended *unknown* on a link that was narrower than its token's rate

**Found by** the clients' tester (a model), on real processes.

**How it showed.** At 2 Mbit/s, up to 3,407 of 10,000 spends ended *unknown* in Go, and 190 in TypeScript.

**Cause.** A list began 8,192 requests at once, or 2,048, and each one's 15 s ran while its answer queued.

**Fix.** The window starts at 128 lookups, or 256 spends; 512 was still too many. It grows by one for each answer that is within a second of the quickest, and for a spend a round more. It shrinks by a half for each other. Longer timeouts would not have done, as a try that waits too long is sent again into the same link.

That left 701 and 42 *unknown* on real processes: the last doubling overshoots, and the gateway refuses a stream that is owed too much. So, with no timeout set, a list then sends again those that ran out of time, while they are at most half.

**Tests.** `TestAListSendsAgainTheFewSpendsThatRanOutOfTime`, its twin in TypeScript, `TestAListKeepsToANarrowLink` and "a list keeps to a link that carries 100 answers a second" failed before.

**Cost.** A long list takes up to five rounds more to reach its full pace. A link that carries under about 25 answers a second can still lose part of the first window.

**A fault of the fix.** A tester (a model) found that a list crawled beside a slow committee if some of its states were already spent, as their instant answers counted as the quickest. Only accepted spends now do: `TestAnAnswerThatWaitedForNoRoundMakesNoOtherLookLate`.
