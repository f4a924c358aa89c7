# An old `checkers.json` brought back a withdrawn key

**Found by** an earlier review, and shown on real processes by the tester of the documented limits. Both were models.

**How it showed.** The earlier file was copied over the new one, with no use of the certifier's key. The withdrawn checker attested again.

**Cause.** Every list that the certifier had ever signed stayed valid. Nothing ordered them.

**Fix.** A list has a signed serial, the time of its signing. The folder keeps a copy of the newest list that it has held, and the higher
serial counts. Lists of earlier releases have none, and verify as before.

**Test.** `TestTheApprovalThatCameWithAReadOnlyFolderCounts`.

**Cost.** One more file. It goes back if the whole folder does, and whoever can delete it can read the certifier's key too.

**Not taken.** Keeping only the serial, and refusing an older list. The seat would then have no checkers, and the certifier would take
on all their work because of a stale file.
