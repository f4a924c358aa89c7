# A new key from a spare folder left the stolen one in force

**Found by** a tester of the fixes (a model), on real processes. [The fix for approvals on old folders](approving-on-an-old-folder-revives-a-key.md) caused it. No release had it.

**How it showed.** A seat's operator approved a new key for a robbed checker in a copy of the certifier's folder that had missed one approval, and put that `checkers.json` on the node. The command exited with 0. The stolen key still attested 65 rounds later.

**Cause.** Only a shorter list counted as a withdrawal. So this one was numbered just after the copy's, and the node's own list outranked it.

**Fix.** A list that drops any key takes its serial from the clock.

**Test.** `TestANewKeyFromASpareFolderRevokesTheOld` failed before.

**Cost.** Like `checker withdraw`, a replacement on an old copy [drops that copy's other keys](approving-on-an-old-folder-revives-a-key.md).

## If the copy never listed the checker

The new key then looks like an addition, so the node's list still outranked it, in silence.

**Fix.** If an outranked `checkers.json` gives a checker another key than the newest list does, the node signs that list again without the checker, and logs an error. The other key may be an old one, so neither counts.

**Test.** `TestANewKeyFromAFolderThatNeverListedTheCheckerRevokesTheOld` failed before. It used to ask that the new key count too. That needs a serial for each key, which is a change of format.

**Cost.** The checker must be approved again in the certifier's own folder. So it must after a `checkers.json` from before its last new key is put back.

## A revocation by dispute could be undone

**Found by** the tester of that fix (a model), on real processes, in two runs of two. After such a revocation, the certifier was put back on an earlier copy, and another checker was approved there before it started. The robbed key counted again.

The revocation took the very next serial, so that it could not outrank a later withdrawal. An amended old list took the same one. Seats now [revoke keys, and not lists](../revoking-keys.md), which replaces every rule on this page.
