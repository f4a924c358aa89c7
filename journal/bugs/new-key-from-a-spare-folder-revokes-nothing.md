# A new key from a spare folder left the stolen one in force

**Found by** a tester of the fixes (a model), on real processes. [The fix for approvals on old folders](approving-on-an-old-folder-revives-a-key.md) caused it. No release had it.

**How it showed.** A seat's operator approved a new key for a robbed checker in a copy of the certifier's folder that had missed one approval, and put that `checkers.json` on the node. The command exited with 0. The stolen key still attested 65 rounds later.

**Cause.** Only a shorter list counted as a withdrawal. So this one was numbered just after the copy's, and the node's own list outranked it.

**Fix.** A list that drops any key takes its serial from the clock.

**Test.** `TestANewKeyFromASpareFolderRevokesTheOld` failed before.

**Cost.** Like `checker withdraw`, a replacement on an old copy signs that copy's other keys anew, and prints them. The last release did so too.

**Open.** If the copy lists other checkers but never listed this one, the new key looks like an addition, and the node still ignores the list, in silence. `TestOpenANewKeyFromAFolderThatNeverListedTheCheckerRevokesTheOld` is expected to fail. Undoing the first fix would close this, but then every addition on an old folder would revive its withdrawn keys. One serial for the whole list cannot do both. A serial for each key could, if the peers kept them too. That was not tried.
