# A damaged pack whose copy has grown is reported for good

**Open. Found by** a model, while it fixed [the tester's case](unreadable-pack-stops-a-wallet.md).

**How it shows.** A small pack of markers is damaged in the backup. The wallet forgets another receipt and calls `Sync`, which takes its own copy into a larger pack. Each later `SyncWith` does the rest of its work and returns `ErrDamaged`, so `UpToDate` is false. No marker and no money is lost. Deleting the record that the error names ends it.

**Cause.** A pack is mended only from one of the same name. Its name is a tag of its contents, and does not show that a larger pack has all of them.

**Options.** Deleting it without that proof could lose markers. A pack could name those that it replaces, which is a change of format. Or the damaged bytes could be decrypted unchecked, matched against the known markers, and the result checked against the name, which mends a flipped bit but not a lost sector. Neither was tried.

**Test.** `TestOpenADamagedPackIsMendedThoughItsCopyHasGrown`, expected to fail.
