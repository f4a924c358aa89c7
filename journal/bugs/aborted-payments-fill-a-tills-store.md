# Aborted payments can fill a till's store

**Found by** a model's review, [a stranger builds a till](../reviews/a-stranger-builds-a-till.md).

**How it shows.** A customer with one spent voucher can make any number of true payments, and each leaves a receipt.

**Still open.** No fix was built. Dropping such receipts is unsafe: a payer whose store has lost the deal needs the till's receipt for its refund. `Forget` shrinks each to a marker.

**Test.** `TestOpenOneSpentVoucherCannotFillATillsStore`, which is expected to fail.
