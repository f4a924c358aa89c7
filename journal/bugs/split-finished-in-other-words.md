# A split that was finished with `--at` stood for the next one

**Found by** the tester (a model) who was given the first fixes to rotations and splits. [My fix](finished-change-swallows-the-next.md) had caused it.

**How it showed.** An interrupted `split --shard 0` was finished with `--at 128`, as the program advises. A later `split --shard 0` exited with 0 and split nothing.

**Cause.** A command with nothing to change now leaves another's record alone, and the same split under other words counted as another's.

**Fix.** A split that reports its end forgets any record that makes the same shard. A command that only reports an earlier split says so.

**Test.** `TestASplitThatWasFinishedInOtherWordsDoesNotStandForTheNext` failed before.

**Left on purpose.** `roster publish` does not clear the note of a split. Otherwise a repeat after it would split again, which cannot be undone.
