# One damaged record stops a shop, or an issuer

**Found by** the tester of issuers (a model), with one flipped bit.

**How it showed.** An old receipt stopped `balance`, `redeem` and `reports` for good. A batch stopped `grant-pass` and `books` for every other batch.

**Cause.** The commands returned on any error of `Sync`, though `ErrDamaged` means that it did the rest. The books failed unless they could read every batch.

**Fix.** The three commands do their work, print it with the record's name, and exit with 1, since a sale may be missing. `pay` and `collect` only warn. The books read the sound batches. A report with a serial that those lack is unsettled while any batch is damaged, and never unissued: nobody knows what that batch listed.

**Tests.** `TestADamagedRecordStopsNoVoucherCommand`, and `aDamagedBatchCostsOnlyItsOwnReports` in `TestLinks`, and `voucher-limits.test.ts`.
