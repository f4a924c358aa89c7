# `restore --replace` took a read-only folder back to its first roster

**Found by** the tester of the operator's tools, a model.

**How it showed.** A container's certifier was restored from outside, after a split. `check` then called it damaged.

**Cause.** Such a node stores its roster in `data/`, which the restore set aside. The restored data was then checked against the roster that `init` wrote.

**Fix.** The stored roster moves into place with the restored data.

**Test.** `TestAReadOnlyFolderKeepsTheRosterThatItsNodeStored` failed before.

**Cost and limits.** None in speed. If the volume was lost, or a restore is killed between its last two renames, the folder still has only its first roster until the node starts and is shown the newest.
