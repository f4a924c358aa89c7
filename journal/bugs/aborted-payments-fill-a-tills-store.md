# Aborted payments could fill a till's store

**Found by** a model's review, [a stranger builds a till](../reviews/a-stranger-builds-a-till.md).

**How it showed.** A customer with one spent voucher could make any number of true payments, by changing the key for its change, and each left a receipt. Thirty left 30 records. `Import` kept them too. One such payment also spoilt an offer, as the seller bound its goods to the dead deal.

**Why the records were there.** A payer whose stores have lost an aborted deal needs the till's receipt for its refund. And a payer can commit a payment that the till has declined, so the till must watch it.

**Fix.** The till stores less by sending less. It never drops a record.

- `Collect` looks the payer's vouchers up first, and stops at the first that is not spent elsewhere. If all are, the deal can owe no refund, and nothing is stored. Only the guard is sent.
- A sale stores four payments. It sends no other, and watches each within its `Collect` call, which stores it only if it commits. If the call ends first it is `ErrUnsettled`, which already meant "call again".
- `Import` keeps no receipt of another's aborted payment that gives the wallet nothing.

| Option | Why not |
|---|---|
| Only the limit for each sale | A web shop begins a sale for anyone, so a spent voucher would still fill it |
| Only the lookup | A cheat adds one good voucher, and has it bound and refunded each time |
| Store first, and drop the record once nothing is bound | Saves the lookup. But a backup's open record is deleted only when that store has the receipt, so it would come back for ever, unless reconciliation got a new rule |
| A limit for the whole wallet, by refusing | A stranger could close the till |
| A limit for the whole wallet, by evicting | Loses refunds |
| Keep a receipt only while its refund is unspent | A stranger with 10,000 cents keeps 10,000 receipts, and each `Sync` looks them all up |
| Watch further payments in memory | Moves the same growth there |

Only the chosen rules were built. Without the guard's spend an honest phone with a stale voucher could hear `ErrAborted` only at the last round, a minute later.

**Cost.** One lookup for each sale, before its spends. If that fails the payment is stored, as before.

**What remains.** The bound is for each sale: [see below](#many-sales). A fifth payment that its payer sends itself, and that aborts, leaves no receipt at the till, just as if it had never been handed over.

**Tests.** `TestAStrangerCannotFillATillsStore` and `voucher-strangers.test.ts`. All cases failed before, but for the stale phone's, which guards the other side. The story *a full sale declines a payment that commits* kills the till at each store call.

## Many sales

**Found by** the tester of outcomes (a model), on real processes.

**How it showed.** A stranger paid 200 sales with one spent voucher and one live cent. The till kept 200 receipts for good, and the stranger kept the cent. In 49 of each 50 the deal had bound nothing.

**Fix.** `Sync` deletes a payee's receipt of an aborted deal, from the store and the backup, on proofs that no voucher can still be bound to it and that each refund is spent. A later receipt has the whole history, so the last one is enough for a refund. Both objections in the table above are met: an old open record is simply settled and swept again, and a receipt is looked up only in the 1st, 2nd, 4th, 8th… call that sees it, for 5 s a call at most.

| Option | Why not |
|---|---|
| Drop only what bound nothing | Sales one after another each bind the cent's refund |
| Look up every voucher before sending, and send no doomed deal | Up to 31 more lookups for an honest sale, an honest stale phone waits a minute for its other vouchers, and a race gets past it |

Neither was built.

**Cost.** `Receipts` no longer lists those aborted payments. A stranger can still keep one receipt for each voucher that it leaves unspent.

**Tests.** `manySalesLeaveOneReceiptForEachRefund` and its twin, which both failed before.
