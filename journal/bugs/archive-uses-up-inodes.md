# The default archive could use up a disk's inodes

**Found by** reading, by a model, after an archive had become the default.

**How it would show.** An archive gets one to three files a round, and nothing deletes them. By calculation, an ext4 disk of 100 GB has 6.5 million inodes, and runs out in 25 to 75 days with most of its bytes free. Every node on it then sees a full disk, and the only alert counted bytes.

**At first only a warning.** Replicas count the free inodes of a folder archive. Under a fifth, and under two million, `status` says so, they log it hourly, and `KeelstoneArchiveFewFiles` fires. On that disk it is at least five days' notice.

**Its tests.** `TestAFolderIsShortOfFilesDaysBeforeItRunsOut` and `TestAnArchiveThatIsShortOfFilesIsReported`.

## Packs

These zips are still read, but no longer written or mended: see [one kind of pack](../one-kind-of-pack.md).

**Fix.** In a folder, replicas move each thousand rounds' small objects into one zip file. That is inside the folder's bucket, so no reader of the archive changed, and S3 needs no right to delete. Files over 64 KiB stay loose, as ext4 has an inode for every 16 to 64 KiB.

| Danger | What prevents it |
|---|---|
| A file is deleted and its copy lost | The pack and its name are synced, and each member compared, by whoever deletes |
| A writer that hung for long takes a freed name, and forks the chain of runs | It looks into the pack after making its temporary file, and the packer deletes those first |
| A packer deletes an object that was mended after the comparison | What replaces a member has another name |
| One bad sector in the index loses a thousand objects | The index has a checksum, and the members' own headers are a second one |

**Tests.** `TestOldRoundsOfAnArchiveInAFolderTakeFewFiles` fails without the packing. `internal/store/bucket/pack_test.go` has one for each danger.

**Cost.** Small objects are written twice. Earlier releases take packed objects for missing until they are unzipped, and so does a bucket that the folder is copied into. A pack that is deleted or cannot be read takes a thousand rounds with it. Bases still take about 500 files a day.

**A mistake in it.** Its tester, a model, stopped `recover` with one bad sector, where the index begins: the walk over the headers ended only by reading that. A last member of 8 KiB now ends them. `TestNoOneBadSectorHidesAPacksMembers` failed before. The same tester saw that a damaged index is neither reported nor rewritten. No reader of ours needs it, but `unzip` then fails.

**A damaged index.** Each hourly pass of the packer compares the index with the one that its entries would be written with. If they differ, it packs the members again in memory, and replaces the file only if every byte before the index is the same. So no packer or writer can tell. Otherwise it reports the pack. A wrong bit in a member's checksum in the index is not seen, as that would mean reading every pack each hour; `unzip` then warns, and gives the member. `TestAPacksDamagedIndexIsRewritten` replaces a test that failed before.

**A pack that cannot be read at all** failed its folder's listing, so nothing there was mended, the archive never became current, and `recover` stopped. After six failed reads beside a readable `archive.json`, the listing now goes on without it. Its objects count as damaged and never as missing, so their names cannot be created again, and mended ones go beside it. `TestAnUnreadablePacksObjectsCanBeMended` failed before. It costs each process one wait of 3.5 s. Moving the pack away was not taken: a fault that passes would then need an operator.

**Not taken.** Packs as objects of the archive's own format, which would serve S3 too: every reader would have had to know of them.
