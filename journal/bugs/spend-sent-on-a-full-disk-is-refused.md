# A spend that was sent on a full disk was later called refused

**Fixed for a full disk. Found by** a tester (a model), on real processes.

**How it showed.** A wallet's disk is full during `keelstone spend`, whose request is held up on its way. With room again, the same command runs while rounds are paused, and says *refused*. Rounds resume, and the first request is certified.

**Cause.** Both SDKs send a spend though its entry could not be written, and a later run took the record for complete.

**Fix.** A folder that cannot add a line makes an empty file for the state, which needs no block. If there is no folder yet, or it can take no more names, the file goes beside it. Go's *unknown* also says that its record was not written.

**Tests.** `TestAFolderRemembersAnEntryThatItHadNoRoomFor`, and its twin in `sentfolder.test.ts`. Both failed without it.

**Cost.** Two `lstat` calls for each refusal. A marked state's refusals are *unknown* for good. An earlier release that shares the folder does not see the marks.

## What remains

A store that takes no write at all leaves no trace: a wallet's own database that fails, or a disk that is read-only, hung or out of inodes. If it is sound again for a later process, that sees what it would had nothing been sent. So no rule can keep both promises: that a failing record blocks no spend, and that *refused* is never false.

Not sending would close it. That was weighed and not built, as a record that blocks a spend is [a bug too](hung-saved-round-blocks-a-go-spend.md), and a key in a read-only folder could spend nothing. `TestOpenASendThatLeftNoTraceIsNotLaterCalledRefused` is expected to fail. It is the test that this bug first had, under a truer name.
