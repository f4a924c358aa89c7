# A restored wallet had no receipts, and so no reports of its redemptions

**Found by** the tester of the voucher library (a model), on real processes, in Go and TypeScript.

**How it showed.** A till redeemed its takings, backed up, and was lost. The restored till had neither money nor reports.

**Cause.** `SyncWith` fetched no receipt, as one that was missing might have been forgotten on purpose.

**Fix.** `Forget` leaves a marker, so absence means nothing, and receipts merge by union. A forgotten receipt is deleted only once its outputs are stored or spent.

**Test.** `aRestoredTillHasItsReports` and `aForgottenReceiptStaysForgotten` in `voucher/sync_test.go`, and the like in `voucher-devices.test.ts`. All failed before.

**Cost.** A marker of 29 bytes stays for each forgotten receipt, so `Forget` frees space but no longer shortens the listing, whose limit over HTTP is about two million names. Receipts that an earlier release forgot come back once from a backup.
