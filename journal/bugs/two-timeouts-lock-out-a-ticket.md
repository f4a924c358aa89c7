# Two timeouts left a valid ticket doubtful

**Found by** the tester of the gates' first fixes (a model).

**How it showed.** A scan timed out after its receipt was sent. Another process, or the same gate after a clean stop, then said *doubtful*. Both SDKs.

**Cause.** The gate knew that it had not opened, but kept that only in memory.

**Fix.** It records that it gave up, and the next scan spends the next receipt: see [the new design](../gate-receipts.md). If that record cannot be written, it keeps trying in the background.

**Test.** `receiptTimeouts`, `timeouts` and `failingDisk`, and "a scan whose record could not be taken is admitted at the next".

**Cost.** See [the new design](../gate-receipts.md).
