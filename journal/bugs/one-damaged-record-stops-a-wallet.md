# One damaged record stopped a wallet

**Found by** a model's review, [a stranger builds a till](../reviews/a-stranger-builds-a-till.md).

**How it showed.** `Open` failed until someone deleted the record. One in a backup stopped all uploads.

**Cause.** Reading was all or nothing.

**Fix.** A record that does not decrypt or parse, or that the disk cannot read, is skipped and kept. `Sync` does all else, replaces it if the backup or a receipt has the same, and otherwise names it in `ErrDamaged`. `Sign` refuses a bill whose payment is damaged, and `Tally` a damaged batch, as their answers would be wrong.

**Test.** `aDamagedRecordCostsOnlyItself`, `aSoundCopyReplacesADamagedRecord` and `anUnreadableRecordHoldsUpNoOther` in `voucher/sync_test.go`, and the like in `voucher-devices.test.ts`. All failed before.

**Cost.** A new error. Each process reads every record of the backup once. At first it did not, and a tester of the fix (a model) showed that damage there stayed hidden until a restore (`damageIsFoundBeforeTheRecordIsNeeded`).
