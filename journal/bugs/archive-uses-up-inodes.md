# The default archive could use up a disk's inodes unannounced

**Found by** reading, by a model, after an archive had become the default.

**How it would show.** An archive gets one to three files a round, and nothing deletes them. By calculation, an ext4 disk of 100 GB has 6.5 million inodes, and runs out in 25 to 75 days with most of its bytes free. Every node on it then sees a full disk, and the only alert counted bytes.

**Fix.** Replicas count the free inodes of a folder archive. Under a fifth, and under two million, `status` says so, they log it hourly, and `KeelstoneArchiveFewFiles` fires. On that disk it is at least five days' notice.

**Tests.** `TestAFolderIsShortOfFilesDaysBeforeItRunsOut` and `TestAnArchiveThatIsShortOfFilesIsReported`.

**Not done.** The files are as many as before. To pack old rounds into larger objects would have replicas delete from the archive, which they have no right to do on S3.
