# An old open record brought spent change back

**Found by** the tester of the clients (a model), on real processes, in Go and TypeScript.

**How it showed.** A phone with a chip and a tablet share a backup. After each restart the phone, which had 50, showed 950 for the length of a `SyncWith`.

**Cause.** The tablet had copied the record of an open deal, and may never delete it. Once the receipt was forgotten, it gave the record back to the backup. The phone settled the deal again, and kept its change before it looked that up.

**Fix.** `Sync` looks a deal's new proceeds up before it keeps them. If that fails it keeps them, as the deal's record then goes.

The tablet still gives the record back. A marker does not show that the chip's device has the outputs, so that copy may be the last. The tester once saw two devices' calls race over it, so that one failed and had to be repeated.

**Tests.** `TestAnOldOpenRecordBringsNoSpentChangeBack` and its twin in `voucher-unanswered.test.ts`. Both failed without it.

**Cost.** One more lookup for each output of a deal that `Sync` settles. A tester (a model) found that calls of 8 s with a device token then settle a deal of 30 vouchers at the fourth, not the second. Beside 1.8 other requests a second, twelve did not, where five had in Go. One call of a minute does, and nothing is lost.
