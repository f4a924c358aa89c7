# Aborted payments can fill a till's store

**Found by** a model's review, [a stranger builds a till](../reviews/a-stranger-builds-a-till.md).

**How it shows.** A customer with one spent voucher can make any number of true payments, and each leaves a receipt.

**Still open.** No fix was built. Dropping such receipts is unsafe: a payer whose store has lost the deal needs the till's receipt for its refund. `Forget` shrinks each to a marker.

Two designs were worked through on paper:

- Keep no receipt once every voucher is proved not to be bound to the deal. That is safe, and would pass the test, but a cheat who adds one good voucher has it bound and refunded each time, for nothing.
- Store only a few payments for each sale. That bounds it, but a further payer who submits all the same has paid a till that keeps no watch. The till would have to watch those in memory, and store one only if it commits.

**Test.** `TestOpenOneSpentVoucherCannotFillATillsStore`, which is expected to fail.
