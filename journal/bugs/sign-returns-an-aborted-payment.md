# `Sign` returned a payment that `Await` had called aborted

**Found by** the tester of the voucher library (a model), on real processes, in Go and TypeScript.

**How it showed.** After an early abort, each `Sign` of the invoice gave the same dead payment.

**Cause.** Such a deal stays in the outbox for its refunds, and all that was there passed for live.

**Fix.** The receipt is written as soon as the deal is decided, so the verdict outlasts a restart. `Sign` then gives an error.

**Test.** `anAbortedPaymentIsNotSignedAgain` in `voucher/once_test.go`, and the like in `voucher-devices.test.ts`. All failed before.

**Cost.** The payer needs a new invoice. The deal's other vouchers stay locked while its signatures can still bind them.
