# `move` said that it was done, and had done nothing

**Found by** the tester of the operator's changes (a model).

**How it showed.** A `move` was interrupted, and `roster publish` finished it. Any later `move` of that replica exited with 0 and left the old key in the roster, or waited for ever if the replica had lost its folder.

**Cause.** The pending change is both the steps that are left and the memory of a command. `roster publish` took the steps and kept the memory, so the next equal request counted as a repeat.

**Fix.** `roster publish` forgets a change that only had to add nodes. It keeps a recovery, and a certifier's replacement until the newcomer sits, as those have steps left. The opposite mistake was beside it: a command with nothing to do forgot *another* command's record when its own wait ended. It no longer does.

**What failed.** I first forgot the change only if its new nodes were ready. My test passed and the tester's script did not: people run `publish` at once, before the node has caught up. The test now does too.

**Test.** `TestAMoveThatPublishHasFinishedDoesNotStandForTheNext`.

**Cost.** After `roster publish`, running the interrupted `move` again moves the replica a second time. **Left:** with no `publish` and no other change between, an interrupted `move` still stands for the next one, once. Nothing tells the two apart, so [the command now says which it does](a-change-is-known-only-by-its-words.md).
