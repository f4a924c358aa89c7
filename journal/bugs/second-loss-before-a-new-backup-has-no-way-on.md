# A second total loss before a new backup has no way on

**Found by** the tester of [giving up rounds](recover-refuses-an-archive-that-ends-within-a-round.md), a model, on real processes. The bug is open, and no fix has been tried. Nothing is certified wrongly.

**How it shows.** Every disk is lost again before the operator's folder has been backed up, and the new archive ends within a round too. Each command that `recover` names is refused.

**Cause.** `chooseArchive` derives one new place from the roster's, and the old backup's roster names the first archive.

**Test.** `test/known/second-loss-before-a-new-backup-has-no-way-on.py`, which is expected to fail.
