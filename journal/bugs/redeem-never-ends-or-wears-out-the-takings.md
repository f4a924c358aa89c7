# `Redeem` never returned at a busy till, and wore the takings out at a quota

**Found by** the tester of tickets and resales (a model), on real processes, in Go and TypeScript.

**How it showed.** At ten sales a second it ran until its deadline. At its quota it spent each new unit on a deal of 32 that had to abort, and histories grew past the limit.

**Cause.** It looped until the wallet was empty, always made the largest deal, and dropped the refusal's reason.

**Fix.** It takes the vouchers that are free when it is called, and names the limit in its error. A voucher that has come back from a redemption goes in a deal of its own, which cannot be cut short, and so do all after the token has failed a call. No deal is so large that its refunds could not be redeemed.

**Test.** `redeemEndsAtABusyTill` and `aQuotaWearsNoVoucherTwice` in `voucher/limits_test.go`, and the like in `voucher-limits.test.ts`. All failed before.

**Cost.** No gateway says how much quota is left, so the first deal that meets the limit still aborts, after 60 rounds. After that there are more reports.
