# A restore used up a ticket whose scan was newer than the backup

**Found by** the tester of the gates' first fixes (a model).

**How it showed.** A scan timed out, and the gate was restored from an older copy. The ticket, never admitted, was *used*. Both SDKs.

**Cause.** With no record there was no secret, so the receipt could not be found.

**Fix.** A gate whose name is in the ticket's payload tries the receipt, with or without a record. If the lost scan had sent its receipt, the ticket is still *used*: [the new design](../gate-receipts.md) says why.

**Test.** `restoresFromEveryStep`, and "no copy from any step admits again, and one from before the scan loses no ticket".

**Cost.** See [the new design](../gate-receipts.md).
