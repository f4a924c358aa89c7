# With a short timeout on the client, no rescan is admitted

**Open. Found by** the tester of the last fixes, a model.

**How it shows.** While certification is slower than the client's own timeout, a good ticket is never admitted, in either SDK.

**Cause.** A rescan gives its receipt 15 s past the call's timeout, but the client's own timeout still ends it.

**Test.** `clients-timeout-admits-no-rescan` in `test/known`. No fix has been tried.
