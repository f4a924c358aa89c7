# A till took vouchers that had lapsed, or that it could not redeem

**Found by** a model's review, [a stranger builds a till](../reviews/a-stranger-builds-a-till.md), and shown by the tester of the voucher library (a model), on real processes, in Go and TypeScript.

**How it showed.** `Collect` returned nil 3 s after the lapse, and for takings with a history of 225.

**Cause.** Only `Sign` checked the lapse. Room in a history was asked of inputs, and not of outputs.

**Fix.** `Sign` and `Collect` ask the same: nothing has lapsed, and every output, a refund too, can still be redeemed. So no payee's aborts can freeze a voucher. The till asks only when it first takes a payment, and keeps watching one that it refuses.

**Test.** `aLapsedVoucherIsDeclined` and `aWornVoucherCanStillBeRedeemed` in `voucher/limits_test.go`, and the like in `voucher-limits.test.ts`. All failed before.

**Cost.** A voucher needs a restatement one deal sooner before it can pay.
