# A Go stream crashed its program when two gateways told of one expiry

**Found by** the fault harness, which killed a shard at 50,000 spends a second. The cause was found by reading.

**How it showed.** In one run of two, `bench` died just as the dead shard's first deadlines passed, and left 6,522 accepted spends with no recorded outcome. The harness printed its error only after a check that passed, so the trace was lost.

**Cause.** A fault of [an earlier fix](other-try-revives-an-expired-spend.md), so no release has it. A spend that has lapsed waits for its other tries, and an unproven expiry on one of those only closes that try. The stream still guessed that every answer but a lapse ends its request, and took the last of an empty list of ended ones: `index out of range`. It needs a spend that has gone to two gateways, of which only the first has an absence proof. Any program with a `Stream`, or with `SpendAll`, could die of it.

The same guess was in the search for expiries in the rounds. It stored *unknown* for a lapsed spend, whose machine then ignored it, and that later replaced the spend's proof.

**Fix.** The stream asks the machine whether the request has ended, and the search passes over lapsed spends. Single calls and TypeScript already asked. The harness now says first that `bench` died, and keeps its log.

**Tests.** `TestAStreamGoesOnWhenALapsedSpendsOtherTryEndsUnproven` panics without the fix, and `TestAnExpiryFoundInTheRoundsDoesNotReplaceALapsedSpendsProof` gets *unknown* of a certified spend.

**Cost.** None.

**Wrong guesses.** Two answers racing in one HTTPS call; the race detector found none. Eight runs at 40,000 a second did not crash. As the trace was lost, that this is the very crash of that run is an inference from its moment.
