# After a power cut, two orders get one link

**Found by** the tester of issuers (a model), on a copy of an ext4 image.

**How it showed.** A back end ran `issue` for each order, mailed the link and deleted the file. After a power cut the note of the last order was back, so the next run finished that order again, and exited with 0.

**Cause.** The note was removed with no sync of its folder.

**Fix.** The removal is synced before success, and if that fails the note is put back, so that the next run finishes the order. A note is created only where there is none, and a file that stands beside one must have that order's links.

**The same mistake elsewhere.** A new wallet's folder was never synced into its parent, so a cut could take the seed of a batch that had been mailed. `SeedFile` and `seedFile` returned a seed whose name an earlier call had failed to sync.

**Cost.** Two more syncs for an issue, and one for each command that opens a wallet.

**Tests.** `TestWhatAVoucherCommandSaysIsWhatARestartFinds` plays a voucher's whole life by the commands, on disks that keep only what was synced. Each command meets a failed sync, a kill and a power cut at each of its syncs in turn, and the power fails after every success. The books must be exact. Also `TestASeedIsReturnedOnlyOnceItIsSynced`.
