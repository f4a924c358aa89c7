# A suspended tab hung another tab's wallet

**Found by** the tester of field conditions (a model), in Chromium.

**How it showed.** One tab stopped just after it had asked IndexedDB for a write. In another, `sync` and `Wallet.open` neither ended nor failed, although their signals had aborted.

**Cause.** A transaction commits by itself only when its tab next runs, and holds its lock until then. And the wallet left it to each store to obey the signal, which neither `browserStore` nor `folderStore` did.

**Fix.** `browserStore` commits at once, so the other tab is not held up at all, and gives each call 30 s, as `httpStore` does. The wallet also stops waiting for any store when its signal aborts.

**The same mistake elsewhere.** A TypeScript `sign` waited for the one before it, whatever its own signal. Both libraries waited for a chip that waits for its user. Go's `Folder` waited for a hung disk. All now end by their deadlines.

**Cost.** An abandoned write may land later, which was already so over HTTP. Each call of a `Folder` has a goroutine.

**Tests.** `voucher-deadlines.test.ts`, `TestAHungFolderHoldsNoCallPastItsDeadline`, and the suspended tab in the explorer's `wallet.test.ts`. All failed before.
