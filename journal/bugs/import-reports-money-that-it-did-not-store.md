# `Import` reported success and stored nothing

**Found by** the tester of the voucher library (a model), on real processes, in Go and TypeScript.

**How it showed.** A store went back by one sale. `Import` of the customer's receipt returned nil, the balance was right, and a restart lost the money.

**Cause.** `keep` skipped the write of any voucher that was in memory.

**Fix.** `keep` always writes, and `Sync` writes whatever the store lacks.

**Test.** `whatAStoreLostIsWrittenAgain` in `voucher/sync_test.go`, and the like in `voucher-devices.test.ts`. All failed before.

**Cost.** A repeated `Import` writes again.
