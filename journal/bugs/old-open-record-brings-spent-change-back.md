# An old open record brought spent change back

**Found by** the tester of the clients (a model), on real processes, in Go and TypeScript.

**How it showed.** A phone with a chip and a tablet share a backup. After each restart the phone, which had 50, showed 950 for the length of a `SyncWith`.

**Cause.** The tablet had copied the record of an open deal, and may never delete it. Once the receipt was forgotten, it gave the record back to the backup. The phone settled the deal again, and kept its change before it looked that up.

**Fix.** `Sync` looks a deal's new proceeds up before it keeps them. If that fails it keeps them, as the deal's record then goes.

The tablet still gives the record back. A marker does not show that the chip's device has the outputs, so that copy may be the last.

**Tests.** `TestAnOldOpenRecordBringsNoSpentChangeBack` and its twin in `voucher-unanswered.test.ts`. Both failed without it.

**Cost.** One more lookup for each output of a deal that `Sync` settles. A tester (a model) found that calls of 8 s with a device token then settle a deal of 30 vouchers at the fourth, not the second. Beside 1.8 other requests a second, twelve did not, where five had in Go. One call of a minute does, and nothing is lost.

## Still open

There was no time to try a fix for either of these. Each test is expected to fail.

### Short calls store no large deal

**Found by** the tester of this fix (a model), on real processes. The fix caused it, or made it worse.

**How it showed.** A till on a device token had a committed deal of 30 vouchers, and called `Sync` with a deadline of 8 s. The deal was stored at the fourth call, where it had been the second. Beside 1.8 other requests a second it was not stored in 12 calls, where Go had needed five; TypeScript did not manage in 12 before the fix either. One call of a minute stores it, and nothing is lost. Beside that traffic, Go still missed in 12 calls after `Sync` had [stopped giving way to itself](sync-gives-way-to-itself.md).

**Cause.** The lookups of the proceeds use up the deadline, so the writes that follow fail. The next call asks for them all again.

**Test.** `TestOpenShortSyncsStoreALargeCommittedDeal`. Its token has a burst of 7, which stands in for the other traffic. It passes without those lookups.

### Devices race over the record

**Found by** the tester of the clients (a model), once, in households of three devices.

**How it showed.** `SyncWith` failed with "the store lists the record, and does not return it". The next call passes.

**Cause.** A record that is listed and not returned is excused only if a second listing lacks it. The phone deletes the old record just before another device reads it, and the tablet gives it back before that listing.

**Test.** `TestOpenSyncWithPassesWhileOtherDevicesDeleteAndRestoreARecord` plays that order with three devices. The tester's own order was not traced. With two devices, 500 random orders that ran one's whole calls inside the other's did not show it.
