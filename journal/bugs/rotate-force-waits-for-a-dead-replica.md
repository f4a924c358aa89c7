# `rotate --force` waited for ever for a lost folder

**Found by** the tester of the operator's tools (a model).

**How it showed.** A thief had moved the name of a replica whose machine was dead. The rotation waited for that replica to start in its old folder, and every other change was refused meanwhile.

**Cause.** `--force` excused nodes that run and refuse the key, but not those whose names were taken.

**Fix.** At first `--force` excused those too, which [was a mistake](force-for-a-lost-folder.md). Now the rotation goes on without them by itself. The name goes back to the lost key, and an ordinary `move` gives it a new folder.

**Test.** `TestARotationDoesWithoutALostFolder` timed out before. **Cost.** None.
