# A restored record that was empty admitted a ticket again

**Found by** the tester of the gates' first fixes (a model).

**How it showed.** A backup read a record before its secret was written, or a power cut emptied a restored one. Both SDKs.

**Cause.** The secret named the receipt, and nothing checked it. Other bytes named another receipt, which was unspent.

**Fix.** In [the new design](../gate-receipts.md) a receipt follows from the ticket alone, and records have no contents.

**Test.** `restoresFromEveryStep`, and "no copy from any step admits again, and one from before the scan loses no ticket".

**Cost.** See [the new design](../gate-receipts.md).
