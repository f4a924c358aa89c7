# Forget on another device lost a chip's refund

**Found by** the tester of the clients (a model), on real processes, in Go and TypeScript.

**How it showed.** A phone with a chip and a tablet share a store. The phone's voucher is bound to a swap that aborts, and its shard is down when the phone syncs. The tablet syncs and forgets its receipts. Once the shard is back, the voucher is spent and no store has the deal, so the money is gone.

**Cause.** [An earlier fix](withheld-proof-locks-an-abandoned-payment.md) deletes the open record once the last round has passed, and leaves any refund to the receipt. The tablet owns no output of that receipt, so it took it for finished.

**Fix.** A copy only hides an aborted receipt that has a leg of a chip which it lacks, unless the guard shows that leg to be a stranger's. The copy with the chip deletes it, once it has its refunds.

Keeping the open record until every leg is proved was weighed first. A restarted wallet would then lock that deal's vouchers again, which is the earlier bug.

**Tests.** `TestAnotherDeviceForgetsNoRefundThatAChipHasYetToCollect` and its twin in `voucher-unanswered.test.ts`. Both failed without it.

**Cost.** Two kinds of forgotten receipt stay in the store for good, hidden: an aborted payment from a chip that is lost, and an aborted swap whose goods were in another's chip.
