# Sync wrote a spent voucher back to a shared store

**Found by** the clients' tester (a model), on real processes, in Go and TypeScript.

**How it showed.** A phone paid 30 of 100 and forgot the receipt. A laptop synced with no gateway. A tablet then had 170, after any number of syncs.

**Cause.** A held voucher that had left the store was written back before it was looked up, and other devices looked up only what was missing.

**Fix.** With no answer it is written as an *unsure* record, which no device counts before a lookup. And [each Sync looks every voucher up](sync-never-drops-what-a-lost-phone-spent.md).

**Test.** `noSpentVoucherIsWrittenBack`, and the seeded devices test in both languages. `whatAStoreLostIsKeptWithNoGateway` guards the other side.

**Cost.** A new kind of record. A device that has restarted cannot tell what has left its backup from what was never there, and with no gateway backs both up. A wallet that is opened on that backup counts them until its first `Sync`.

**Not chosen.** Writing nothing without an answer loses the last copy, if the store lost the record and the program then ends.
