# An old "not logged" made a certified spend *refused*

**Found by** the tester (a model) who was given the changes to clients' outcomes, in Go and in a browser.

**How it showed.** In a short pause a spend was refused with `not_logged`, and the client went on trying. Its gateway died, rounds resumed, and the payee had the same spend certified. Eight seconds later the first client said *refused*.

**Cause.** `not_logged` is true of one moment, and both SDKs kept it for the life of the request.

**Fix.** It counts only on the latest refusal, and for one second.

**Tests.** `TestAShardsWordThatASpendIsNotLoggedDoesNotLast` in Go, and "only the latest refusal speaks for the shard" in TypeScript. Both failed before.

**Cost.** In a pause, a request whose last tries meet silent gateways ends *unknown*, where it was *refused*. Within that second the word can still be overtaken.
