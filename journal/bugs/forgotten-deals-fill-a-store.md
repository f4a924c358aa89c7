# Forgotten deals fill a wallet's store

**Open. Found by** reading, by the tester of the voucher fixes (a model). No release has it.

**How it would show.** An `HTTPStore` lists at most 128 MiB of names, which is about two million. A till with 2,000 sales a day gets there in three years, and `Open` then fails. Nothing is lost, and the same records open from a folder.

**Cause.** `Forget` leaves a marker, so that no backup brings the receipt back and no invoice is paid again. Nothing removes one.

**Not tried,** for lack of time. A marker could go once its invoice has lapsed and every store has lost the receipt, but a wallet cannot know all its stores. Listing in pages would lift the limit, and changes the store's protocol.

**Test.** `TestOpenForgottenDealsLeaveAStoreNoLarger` is expected to fail.
