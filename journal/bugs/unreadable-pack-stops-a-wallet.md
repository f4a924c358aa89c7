# An unreadable pack of markers stops a wallet, and a damaged one is not mended

**Fixed, in Go and TypeScript. Found by** the tester of the vouchers' fixes, a model, with wallets on a real store over HTTP.

| How it showed | Cause | Fix |
|---|---|---|
| The store's server could not read one pack, and answered 500. The wallet did not open | A listing reads every pack, and passed over only one that was returned damaged | It passes over any that it cannot read, unless more than 32 fail or the call has ended. `Sync` reports each |
| A bit flipped in a small pack, and a receipt was forgotten. `SyncWith` said `ErrDamaged` for good, though the backup had had the same pack | The listing did not note the damage. By the time that it was found, the sound copy had gone into a larger pack | Bad packs are replaced first, in both stores, before either is packed |

**What is not known is not absent.** A read error may pass, so the pack's markers may still count. `Receipts` therefore fails, as it does for a receipt that cannot be read, and `Claim` says *unsettled* where it would have said that another wallet was first. A forgotten invoice can be signed again meanwhile, as with a damaged pack, but its guard keeps it from being paid twice.

**Options.** Deleting a damaged pack once the stores agree was rejected. Nothing shows what it held, and a third copy may yet mend it. So one whose sound copy has already gone into a larger pack is still reported.

**Cost.** No more reads, and no change of format.

**Tests.** `TestAnUnreadablePackStopsNoPayment` and `TestADamagedPackIsMendedThoughMoreWasForgottenSince`, and their twins in `voucher-packs.test.ts`. All four fail without the fix.
