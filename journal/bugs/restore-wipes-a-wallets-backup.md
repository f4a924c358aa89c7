# A restore deleted unspent vouchers from the backup

**Found by** the tester of the voucher library (a model), on real processes, in Go and TypeScript. The tester of tickets found a second trigger.

**How it showed.** A new phone's folder went missing during `SyncWith`, or the server answered a few reads with nothing. The call returned nil, and deleted the only copies of the vouchers.

**Cause.** A record that was fetched, and then not listed in the wallet's own store, was taken for one that had been dropped on a proof.

**Fix.** `Sync` and `SyncWith` are one reconciliation of memory, store and backup (`sync.go`, `spread.go`). A voucher is deleted only if it is proved spent. Every other record merges by union. A record that is listed and not returned is an error. Each process also reads every receipt once, and rebuilds any output that is neither held nor spent (`replay.go`), so money that the sixth release mislaid comes back.

**Test.** `aPhoneThatLosesItsFolderWipesNoBackup`, `aBackupThatMissesReadsKeepsItsVouchers` and `forgettingLosesNoMoney` in `voucher/sync_test.go`, and the like in `voucher-devices.test.ts`. All failed before. `TestTheSixthReleasesWalletsOpenWholeAndSettle` opens ten stores that the sixth release's library wrote on a simulated network, five of them through its own faults. It imports that network's spends into a new genesis, so it settles the deals but cannot spend their outputs.

**Cost.** A lookup for each voucher received. A second listing in each `Sync`. The first `Sync` of a process reads all receipts. Restoring a voucher needs a gateway. Record names gain suffixes and one new kind; old ones are still read. A device on an earlier release can still wipe a shared backup.

**Not chosen.** A marker saying that a store's receipts have been replayed would save the reading. But one short listing would set it wrongly, it would need a copy for each chip, and it would not mend a record that is lost later.

**A wrong guess.** I expected 40 in the old issuer's store, and both languages found 41. They were right: it had also sold goods for 1.

**The seeded test.** `TestDevicesLoseDoubleAndFreezeNothing` catches five of six planted faults. It misses "missing means spent", as the same call's second pass writes the voucher back. The direct test catches that one, and now so do [the stories that kill a device at every store call](../killing-wallets-at-every-store-call.md).

**A regression.** A tester of the fix (a model) showed that a phone with no token restored nothing if one voucher's proof showed another state, which gateways refuse it. The library now narrows the refusal down to that state, keeps the voucher as doubtful, goes on, and returns the refusal at the end (`aWithheldProofHoldsUpNoRestore`).
