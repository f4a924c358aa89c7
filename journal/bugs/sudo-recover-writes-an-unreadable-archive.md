# `sudo keelstone recover` wrote runs that the new replicas could not read

**Found by** the tester of the operator's tools, a model.

**How it showed.** The service's user owned the archive's folder. Root's `recover` completed the archive, shut the old replicas out, and waited for ever.

**Cause.** A folder's objects got their modes, but kept their writer as owner.

**Fix.** What root makes in an archive's folder gets that folder's owner and group.

**Test.** `TestWhatRootWritesToAFolderIsItsOwners`, which needs root, failed before.

**Cost and limits.** One more `stat` for each object that root writes. The owner is set just after the write, as the mode is, so a kill between the two leaves one object for `chown`.
