# A prune could delete the only sound copy of a run

**Found by** [a second reader](../reviews/splits-switches-and-packs.md) of the packs, and by the tester of stored data (both models), by reasoning. None of it was seen on real processes.

| What went wrong | Cause | Fix | Test |
|---|---|---|---|
| A pack that the store had not kept whole cost its runs | It was read back at once, so perhaps from a cache, and the originals went in the same breath | One pass writes a pack, and only a later one reads it back and deletes. A folder also drops a new pack from the page cache | `TestAPackThatOnlyACacheHasWholeCostsNoRun` |
| A key that S3 had not deleted was counted as deleted, and no later prune went back for it | The client passes over two of the server's error codes, and keys that the answer leaves out | The folder is listed after each deletion | `TestAKeyThatS3HasNotDeletedIsAnError` |
| Deleting in a subfolder that is a link cut off all that it holds | Empty folders are removed by trying, and a link can always be removed | Only real folders are removed | `TestADeletionLeavesALinkedFolderInPlace` |
| A first prune freed nothing on a full disk | It had to record the first base, in a new folder, before it deleted any | It then deletes the other old bases and all old parts first | `TestAFirstPruneMakesRoomOnAFullDisk` |
| Nothing reported damage to the index of a pack, or of an old `pack.zip` | Readers get past it silently | `archive check` reads every index | `TestADamagedIndexIsNamedThoughNoRunIsLost`, `TestDamageToEitherIndexOfAZipIsNamed` |

With two passes, a prune's packs can fill a disk before anything is freed. So each prune does all its deleting before any packing (`TestAPruneDeletesWhatIsPackedBeforeItPacksMore`).

**Wrong guess.** I first left a replica's second pass to its hourly one. A shard of one replica then kept a thousand files for an hour, which `TestOldRoundsOfAnArchiveInAFolderTakeFewFiles` caught. It now goes back after a minute.

**Cost.** Packed objects are stored twice until the next prune, or for a minute in a folder. A prune reads each original twice, and makes one more listing for each deletion on S3. `archive check` makes one more request for each thousand rounds of each series.

**What no order of steps can cure.** Once the originals have gone, the pack is the only copy. Damage in the instant between its reading and their deletion, by a prune that is then killed, is the same as damage an instant later, and needs a bucket's versions or a second archive. A disk that is full to its last block, and whose only old bases are each subtree's first and too small to have parts, still needs room for one folder.
