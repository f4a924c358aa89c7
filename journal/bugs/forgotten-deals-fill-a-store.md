# Forgotten deals filled a wallet's store

**Found by** reading, by the tester of the voucher fixes (a model).

**How it showed.** An `HTTPStore` listed at most 128 MiB of names, which is about two million. A till with 2,000 sales a day gets there in three years, and `Open` then failed.

**Cause.** `Forget` leaves a marker, so that no backup brings the receipt back and no invoice is paid again. Each was a record, for good.

**Fix.** `Sync` packs each store's markers, 1,024 to a record. A listing is expanded as it is read, so no rule of reconciliation changed. A wallet reads a full pack once. The limit on a listing is now 448 MiB, so that a store which is already full can be opened and packed.

| Option | Why not |
|---|---|
| Let markers expire | A wallet cannot know all its backups. A receipt that comes back may be refunded twice |
| One marker for all deals up to a round | It would also forget another device's receipt that nobody has reported |
| List in pages | Changes the store's protocol, and each `Sync` would still fetch 130 MB three times |
| Cut packs to exactly 1,024 | Two devices could each delete a pack on the strength of the one that the other deletes. So a pack only ever goes whole into another |

None of these was built.

**Cost.** 2.2 million markers go into 2,149 records. Over HTTP, on four crowded cores, they open in 23 s loose and 13 s packed (`BenchmarkYearsOfForgottenDeals`, two runs each). A store still grows by 33 bytes for each deal, and a wallet keeps every marker in memory, as before. A listing takes one more read, of the pack that is not full, and the first `Sync` after a `Forget` rewrites that. A damaged pack loses its markers unless a backup has them, so receipts from an older backup can then come back. An earlier release does not read packs, with the same result.

**Tests.** `TestForgottenDealsLeaveAStoreNoLarger`, which failed before, `TestDevicesThatPackAtOnceLoseNoMarker`, `TestADamagedPackStopsNoPayment`, and their twins in `voucher-packs.test.ts`.
