# `refresh --out` on a full disk emptied the only proof

**Found by** a tester (a model) who replayed accidents that operators of similar systems have reported.

**How it showed.** `refresh PROOF --out PROOF` failed with "no space left", and left a file of 0 bytes.

**Cause.** Every `--out`, and `audit`'s evidence of a fork, used `os.WriteFile`, which empties the file first and never syncs.

**Fix.** They use the routine that writes every other plain file: a new file, a sync, a rename and a sync of the folder. A link is followed, the mode is kept, and a pipe or device is still written to.

**Test.** `TestOutNeverWritesIntoTheOldProof`.

**Cost.** Two syncs. The file's folder must be writable, and the new file belongs to whoever ran the command.
