# With a short timeout on the client, no rescan was admitted

**Found by** the tester of the last fixes, a model.

**How it showed.** While certification was slower than the client's own timeout, a good ticket was never admitted, in either SDK.

**Cause.** A rescan gave its receipt 15 s past the call's timeout, but the client's own timeout still ended it.

**Fix.** If that receipt ends *unknown* with no refusal, the scan sends the same one again until its 15 s are up.

**Test.** `impatientClients` in Go and its twin in `gate.test.ts`. Both said *undecided*.

**Cost.** Such a rescan can take the 15 s that it was always promised.
