# Balances counted vouchers that were spent

**Found by** the tester of the voucher library (a model), on real processes, in Go and TypeScript. A tester working as an outside wallet maker found the second case.

**How it showed.** A tablet showed a spent voucher beside its change, however often it synced. A `SyncWith` with no gateway copied spent vouchers back from the backup. A till counted takings that its back office had redeemed.

**Cause.** Being listed, or having just been received, was taken for being unspent. Only a voucher that had left the wallet's own store was looked up again.

**Fix.** In [the one reconciliation](restore-wipes-a-wallets-backup.md), a voucher that is new, or missing from any store, is looked up. One from a backup is kept only once it is proved unspent. A paid receipt shows that its inputs are spent.

**Test.** `aSecondDeviceDropsWhatTheFirstSpent`, `aBackupBringsNoSpentVoucherBack`, `redeemedTakingsAreNotCountedAgain` and `anotherChipsVouchersAreBackedUp` in `voucher/sync_test.go`, and the like in `voucher-devices.test.ts`. All failed before.

**Cost.** A lookup for each voucher received. A balance is still only as good as the last `Sync` that succeeded.
