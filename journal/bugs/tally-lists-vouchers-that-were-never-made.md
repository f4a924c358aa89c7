# `Tally` listed vouchers that were never made

**Found by** the tester of tickets and resales (a model), on real processes, in Go and TypeScript.

**How it showed.** An issuer died in `Issue`. Once all that existed was redeemed, `Tally` still listed the rest of the batch.

**Cause.** The serials are stored first, and nothing finished the batch.

**Fix.** `Issue` marks a batch once it is whole, and `Sync` finishes any other. A voucher follows from its serial and its owner, so making it twice gives the same state. A copy with another owner key would make a second voucher of each serial, so the batch's name now covers the owner. For an old batch, one of its first vouchers must be held or spent.

**Test.** `anInterruptedIssueIsFinished` in `voucher/sync_test.go`, and the like in `voucher-devices.test.ts`. All failed before.

**Cost.** One more record for each batch. Once, an old batch's vouchers that are neither held nor in a receipt are looked up. An old batch of which no voucher was stored is left as it is, since its owner is unknown.
