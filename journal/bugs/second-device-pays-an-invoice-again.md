# A second device, a restored wallet or a forgetful one paid an invoice again

**Found by** the tester of the voucher library (a model), on real processes, in Go and TypeScript. A tester working as an outside wallet maker found the restored case.

**How it showed.** Both payments committed, and the till knew of one.

**Cause.** `Sign` looked for an earlier payment only in memory. Go picked among equal vouchers in the order of a map.

**Fix.** `Sign` asks the store, where the names of open records, receipts and markers show the bill. `Await` does the same. Ties are broken by ID and the bill's nonce, so copies with the same vouchers make the same deal.

**Test.** The first five scenes in `voucher/once_test.go`, and the like in `voucher-devices.test.ts`. All failed before.

**Cost.** `Sign` lists the store, which takes time in proportion to its records.

**A wrong first fix.** I broke ties by ID alone. A tester of the fix (a model) showed that two servers with one store then aborted each other's payments of different invoices, as the second always picked what the first had just spent (`otherInvoicesPickOtherVouchers`).
