# A spend that was sent on a full disk was later called refused

**Found by** a tester (a model), on real processes.

**How it showed.** A wallet's disk is full during `keelstone spend`, whose request is held up on its way. With room again, the same command runs while rounds are paused, and says *refused*. Rounds resume, and the first request is certified.

**Cause.** Both SDKs send a spend though its entry could not be written, and a later run took the record for complete.

**Fix.** A folder that cannot add a line makes an empty file for the state, which needs no block. If there is no folder yet, or it can take no more names, the file goes beside it.

**Tests.** `TestAFolderRemembersAnEntryThatItHadNoRoomFor`, and its twin in `sentfolder.test.ts`. Both failed without it.

**Cost.** Two `lstat` calls for each refusal. A marked state's refusals are *unknown* for good. An earlier release that shares the folder does not see the marks.

## A record that takes no write at all

That left no trace: a wallet's own database that fails, or a disk that is read-only, hung or out of inodes. If it is sound again for a later process, that sees what it would had nothing been sent. So no rule can keep both promises: that a failing record blocks no spend, and that *refused* is never false. At first the SDKs kept the first, and the known issues listed this.

**Fix.** They now keep the second: a spend is not sent until its entry or its mark is durable. A wallet must save a signed spend before it sends it anyway, so few can pay with no storage. To keep the fixes for [a hung file](hung-saved-round-blocks-a-go-spend.md) and [slow syncs](slow-record-blocks-nodes-spends.md), a folder also makes marks when its lines take 2 s. In TypeScript, additions no longer queue behind removals.

**Tests.** `TestASendThatLeftNoTraceIsNotLaterCalledRefused`, for a store that fails and one that hangs, and "a spend is not sent if adding its entry fails". They failed without it, and replace the tests that such a record blocks no spend. `TestAFolderWhoseFilesHangMarksItsSpends` covers the marks.

**Cost.** A promise is gone. While its record takes nothing, as on a share that hangs whole, a wallet cannot spend: each spend is *unknown* and says why, at once or at its timeout. A slow store adds its time to each spend, where it added at most 2 s. A slow folder gets a file for each spend, for good. A stream's spend opens its connection after its write, not during it.

**A fault of the fix.** At 2 s a folder gave its lines up, and waited for marks that took two more syncs. A tester (a model) found spends withheld on a disk whose syncs took 1.2 s. The first of the two to be durable now counts, and the marks' syncs run together. `TestASlowFoldersLinesStillCountOnceItHasBegunItsMarks` and its twin in TypeScript failed before.

**Not covered.** A key in a read-only folder that has no record still spends with none, as a piped key does, and its refusals are *unknown*. A record that is made later knows nothing of those sends.
