# TypeScript's `waitSpent` ignores its timeout

**Found by** a tester (a model), on real processes. It is still open, and no fix has been tried yet.

**How it shows.** A till waits 3 s for a spend that never comes. After 20 s the call still looks the state up once a round.

**Cause.** `waitSpent` gives the whole of `timeoutMs` to each lookup of its loop. `status`, the search for a round by time, and `refresh` do so for each of their steps.

**Test.** "waitSpent ends at its timeout", in `sdk/ts/test/open.test.ts`, is expected to fail.
