# Backups of a folder that had gone back pushed out the good ones

**Found by** the author of [the fix before](backup-of-redeployed-folder-evicts-good-ones.md), and shown by a tester. Both are models.

**How it showed.** A stopped follower's whole folder was put back from an earlier copy. The nightly unit ran twice with exit code 0, and
both kept backups were then of the old round.

**Cause.** The last backup's round was noted only in the node's folder, and went back with it.

**Fix.** `backup` reads the manifest of each file in the folder that it writes to. It refuses if one is a backup of the same node and
network at a later round. That takes no flag, so units that are installed already, and scripts like them, are covered. A certifier
with a new key is another node.

**Test.** `TestAFolderThatHasGoneBackWithItsStampIsNotBackedUpBesideALaterBackup`.

**Cost.** One small read for each file in that folder. To save an old folder on purpose, write to another one.

**What remains.** With `--out -`, or if the earlier backups are elsewhere or cannot be read, only the folder's own note is left to go by.
