# `sudo keelstone checker approve` took a seat out, and `sudo keelstone restore` locked a node out

**Found by** the tester of the operator's tools, a model.

**How it showed.** Nodes ran as a service's user. Root approved a checker, and the command exited with 0. The certifier stopped checking for itself, the checker could not read its key, and with two other certifiers down no spend was certified. After root's `restore`, a replica failed with "permission denied".

**Cause.** A file that is [replaced keeps its owner](replaced-file-changes-owner.md), but these were new, and so root's with mode 0600. [`resume`](sudo-resume-has-no-effect.md) had the same mistake.

**Fix.** The three commands give what root makes for a node to that node's user, by one routine. It is not done for every new file, as root's `keygen` in a user's folder must not hand over the key.

**Test.** `TestWhatRootWritesForANodeIsTheNodes`, which needs root, and failed without the fix.

**Cost and limits.** None in speed. It first missed [a folder that root makes](sudo-restore-into-a-new-folder.md), and [the archive](sudo-recover-writes-an-unreadable-archive.md).
