# One payment gave a till two paid receipts

**Found by** the tester of the voucher library (a model), on real processes, in Go and TypeScript.

**How it showed.** A customer moved a voucher from its payment's list to the bill's, and had the till import that.

**Cause.** A deal's hash does not cover the bill, and receipts were told apart by bill.

**Fix.** A deal has one receipt, that of the first bill stored. `Import` refuses a bill in the wallet's name that offers another's vouchers. That check alone is too little: restating an offered voucher also changes the bill and not the deal. `Receipts` shows one of an old store's two.

**Test.** `aRelabelledPaymentGetsNoReceipt` and `aRestatedOfferGetsNoSecondReceipt` in `voucher/once_test.go`, and the like in `voucher-devices.test.ts`. All failed before.

**Cost.** `Import` of a payment lists the store.
