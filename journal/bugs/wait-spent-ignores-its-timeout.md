# TypeScript's `waitSpent` ignores its timeout

**Found by** a tester (a model), on real processes.

**How it showed.** A till waits 3 s for a spend that never comes. After 20 s the call still looks the state up once a round.

**Cause.** `waitSpent` gives the whole of `timeoutMs` to each lookup of its loop. `status`, the search for a round by time, and `refresh` do so for each of their steps.

**Fix.** A call's own `timeoutMs` bounds all the steps of `waitSpent`, `roundAt`, `refresh` and `refreshBundle`. `status` shares what is left of it among the gateways that it has yet to ask, so a silent one cannot use it all. Go's calls have their context for this.

**Tests.** `timeouts.test.ts`, whose three failed without it.

**Cost.** A program that gave `waitSpent` a timeout, and relied on its waiting for ever, must leave that out.
