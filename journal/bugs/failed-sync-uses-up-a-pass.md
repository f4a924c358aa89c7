# A gate that fails to sync uses up the pass

**Found by** the tester of issuers (a model), with one `fsync` of the list's folder failing.

**How it showed.** The first scan exited with 1 and every later one with 3, so nobody got in. On a share that cannot sync a folder, every pass ended so.

**Cause.** The pass's file takes its name before the folder is synced, and `AdmissionsFolder.Add` left it there when that failed.

**Fix.** The file has a random line, so a scan that fails can tell its own from another gate's, and removes it. It tries that once, since a second try could remove another gate's admission. If the removal fails too, the error names the file. Where folders have no sync at all, the gate syncs the file under its final name, and opens. `admit` and `collect` also keep their exit code 0 when only their output cannot be written.

**Not chosen.** Undoing the name in `disk.CreatePath` for every caller: another program may have read a seed from that name already. Creating the file in place: on a share with no hard links, an earlier release's gate could rename its own over it.

**What remains.** A gate that dies between listing a pass and opening has used it up. No order of steps avoids both that and admitting twice.

**Tests.** `TestAListThatFailsToSyncUsesNoPassUp`, `TestWhatAVoucherCommandSaysIsWhatARestartFinds`.
