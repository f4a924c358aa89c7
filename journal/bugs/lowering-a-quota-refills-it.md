# Lowering a quota refilled it

**Found by** the clients' tester (a model), by reading.

**How it showed.** A token that had used 80 of 100 spends was cut to 50, and could then make 50 more.

**Cause.** Any change of a limit made a new, full limiter.

**Fix.** A new quota is charged with what the old one had used.

**Test.** `TestAChangedQuotaCountsWhatWasUsed` failed before.

**Cost.** Raising a quota gives only the difference at once.
