# A false tag crashed a Go client built for 32 bits

**Found by** the clients' tester (a model).

**How it showed.** A gateway answered with the tag 2^31, and a wallet built for 386 panicked.

**Cause.** `int(uint32(tag))` was negative, and passed the check of the slots' length. `Verifier.Bundle` and `evidence.NewSide` did the same with an epoch.

**Fix.** They compare without a sign. The other conversions in `client`, `proof` and `internal/client` are of 8 or 16 bits, or only test for equality.

**Tests.** `TestAnAnswerWithAnyUnknownTagMatchesNothing` and `TestAnyEpochTakesTheHandoversThatAreKnown` panic without it, but only with `GOARCH=386`. CI does not run that, so it would not see the mistake return.

**Cost.** None.
