# An old open record brought spent change back

**Found by** the tester of the clients (a model), on real processes, in Go and TypeScript.

**How it showed.** A phone with a chip and a tablet share a backup. After each restart the phone, which had 50, showed 950 for the length of a `SyncWith`.

**Cause.** The tablet had copied the record of an open deal, and may never delete it. Once the receipt was forgotten, it gave the record back to the backup. The phone settled the deal again, and kept its change before it looked that up.

**Fix.** `Sync` looks a deal's new proceeds up before it keeps them. If that fails it keeps them, as the deal's record then goes.

The tablet still gives the record back. A marker does not show that the chip's device has the outputs, so that copy may be the last.

**Tests.** `TestAnOldOpenRecordBringsNoSpentChangeBack` and its twin in `voucher-unanswered.test.ts`. Both failed without it.

**Cost.** One more lookup for each output of a deal that `Sync` settles. A tester (a model) found that calls of 8 s with a device token then settle a deal of 30 vouchers at the fourth, not the second. Beside 1.8 other requests a second, twelve did not, where five had in Go. One call of a minute does, and nothing is lost.

## Short calls store no large deal

**Found by** the tester of this fix (a model), on real processes. The fix caused it, or made it worse.

**How it showed.** A till on a device token had a committed deal of 30 vouchers, and called `Sync` with a deadline of 8 s. The deal was stored at the fourth call, where it had been the second. Beside 1.8 other requests a second it was not stored in 12 calls, where Go had needed five; TypeScript did not manage in 12 before the fix either. One call of a minute stores it, and nothing is lost. Beside that traffic, Go still missed in 12 calls after `Sync` had [stopped giving way to itself](sync-gives-way-to-itself.md).

**Cause.** The lookups of the proceeds use up the deadline, so the writes that follow fail. The next call asks for them all again.

**Fix.** Each output is stored as soon as its bundle shows it unspent, by the code that already restores a backup's vouchers. A receipt's replay had the same fault: it asked about all of an aborted deal's legs at each call, and now recalls what earlier calls proved. With eight calls of 8 s, at 2 requests a second in bursts of 7, each case went from 0 of 30 to all 30.

No order of work makes a balance right after every short call, as a restore has more lookups than any deadline. `Sync`'s error said so, but only to its caller, so `UpToDate` now tells whoever shows the balance.

**Not chosen.** Skipping the lookups unless a store shows that the deal has ended would make the usual case free. But a wallet that is restored from an old store would then count spent change, and too much is worse than too little. Writing after the deadline would break the caller's limit, and still repeat the lookups.

**Limit.** What is proved of a deal's legs is kept in memory. A program that restarts before each short call never decides a large deal, and is never `UpToDate`. To fix that, proofs would need a record of their own, which was not tried. `TestOpenShortSyncsStoreALargeDealThoughTheProgramRestarts` is expected to fail.

**Tests.** `TestShortSyncsStoreALargeDeal`, whose small burst stands in for the other traffic, and `voucher-short-calls.test.ts`. Both cases failed before, in both languages.

## Still open

### Devices race over the record

**Found by** the tester of the clients (a model), once, in households of three devices.

**How it showed.** `SyncWith` failed with "the store lists the record, and does not return it". The next call passes.

**Cause.** A record that is listed and not returned is excused only if a second listing lacks it. The phone deletes the old record just before another device reads it, and the tablet gives it back before that listing.

**Fix.** The call goes round once more, with new listings. To excuse the record if a second read returned it would have let the call succeed without having taken it in. **Cost.** A store that does withhold a record costs a call twice its lookups.

**Test.** `TestSyncWithPassesWhileOtherDevicesDeleteAndRestoreARecord` plays that order with three devices, and `voucher-races.test.ts` one record's absence. Both failed before. The tester's own order was not traced. With two devices, 500 random orders that ran one's whole calls inside the other's did not show it.
