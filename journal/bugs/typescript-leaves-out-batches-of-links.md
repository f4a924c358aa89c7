# TypeScript left batches of links out of backups and tallies

**Found by** the issuers' tester (a model), on real processes.

**How it showed.** An issuer restored from a backup that `syncWith` had made credited a shop 0 of 370. On the intact store, `tally` called the same sale unissued.

**Cause.** Links were built in Go, and TypeScript's list of kinds never got their record. Both libraries copied only the kinds on their own lists, and the lists differed in three letters.

**Fix.** A backup copies every record, whatever its kind, and `tally` reads batches of links. The mark that a bill was signed now goes from each store once the bill's receipt is forgotten. TypeScript had copied it back from the backup for ever.

**Tests.** `voucher-twins.test.ts` plays every kind of deal in each language, and leaves every kind of record and an unknown one. Each language backs that up, each restores each backup, and all six copies must have the same names, vouchers, receipts and books. `TestABackupAndTheBooksMissNothing`. Both failed before.

**Cost.** Go's backups get one more small record for each payment, until it is forgotten. A JavaScript `Map` holds 16 million entries, so `tally` throws for more links than that on one set of terms.

**Checked, and left.** `Unredeemed` counts a link that was taken back. It was issued and never redeemed, which is what the field says, and the two totals must add up to the issue. Knowing more would take a lookup for each of up to 100 million links, or a record that a lost store would falsify. The manual now says so.
