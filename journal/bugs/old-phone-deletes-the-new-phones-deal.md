# An old phone deleted the only trace of the new phone's money

**Found by** the tester of the voucher library (a model), on real processes, in Go and TypeScript.

**How it showed.** Two phones had one seed, one store and a chip each. The old one paid the new one, whose app died in `Collect`. Both then showed 0.

**Cause.** Payer and payee shared one open record, and either deleted it.

**Fix.** Each has its own, which only a copy with that key deletes. For the old shared records, the replay of receipts finds the money.

**Test.** `anOldPhoneLeavesTheNewOneItsMoney` in `voucher/sync_test.go`, and the like in `voucher-devices.test.ts`. All failed before.

**Cost.** An open record's name has one more letter. That of a lost chip stays in the store.
