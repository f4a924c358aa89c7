# Both example wallets lost a voucher in a power cut

**Found by** the tester of the SDKs (a model), on a copy of an ext4 image.

**How it showed.** The power failed while a payment waited for its round. The wallet came back with its old file, and neither the payment nor the change could be worked out.

**Cause.** Each wrote its file by hand, and never synced the folder after the rename.

**Fix.** One routine in each SDK: `files.Replace`, which is the nodes' own, and `replaceFile`.

**The same neighbourhood,** found by reading. After a failed save, `Receive` had marked the vouchers as seen, so showing them again counted for nothing. It now forgets them. `Pay` reported a plain error while its orders stayed open, so paying again paid twice. It now says *unsettled*.

**Tests.** "a wallet's folder is synced once the new file is in place", and `TestAWalletSyncsItsFolderAfterTheRename`, which sees only that the folder is opened: a real cut needs root. "a wallet that cannot be saved" in both.

**Cost.** One more sync for each save. A crash in a save can leave a temporary file, which holds the key.
