# TypeScript's `waitSpent` ignores its timeout

**Found by** a tester (a model), on real processes.

**How it showed.** A till waits 3 s for a spend that never comes. After 20 s the call still looks the state up once a round.

**Cause.** `waitSpent` gives the whole of `timeoutMs` to each lookup of its loop. `status`, the search for a round by time, and `refresh` do so for each of their steps.

**Fix.** A call's own `timeoutMs` bounds all the steps of `waitSpent`, `roundAt`, `refresh` and `refreshBundle`. `status` shares what is left of it among the gateways that it has yet to ask, but gives each its usual time if that much is left. Go's calls have their context for this.

**What failed.** Equal shares gave up on four healthy gateways in turn, as the fix's tester (a model) showed.

**Tests.** `timeouts.test.ts`. Each failed without its fix.

**Cost.** A program that gave `waitSpent` a timeout, and relied on its waiting for ever, must leave that out.
