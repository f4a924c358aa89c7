# An old `resume` in a snapshot let a state be spent twice

**Found by** the tester of the fixes to cold starts, a model.

**How it showed.** The operator truly said that the stopped nodes' data was the last state, and then took snapshots. Nodes that were put back on those later went on without the gateway that had the later rounds.

**Cause.** The word is true only until the next round, and it lay in `data/`, where a snapshot keeps it for ever.

**What failed.** The first fix dated the word, and let it count for 15 minutes. Within them the second start sees the same disk and nearly the same clock as the first, so no length would do. It also missed [restored data](word-for-restored-data-never-lapses.md).

**Fix.** A waiting node writes a question with a nonce that is new for each wait. The command answers that question, and waits until the node has taken the answer into memory. No other start or waking has that nonce. The date and its limit are gone.

**Tests.** `TestNoSnapshotBringsAWordBack`, `TestANodeThatWakesHasForgottenTheWord`, and the seeded `TestATrueWordInTheSnapshotsCertifiesNothingTwice`. All failed without the fix. Tests that gave the word to a stopped node now give it to a running one.

**A fault of the fix,** which I found by reading: the question was first written at the first tick, so for 100 ms a restored node asked for a word that it could not take. `TestANodeCanTakeTheWordFromTheMomentThatItAsks` shows that.

**Cost.** The released order, which was to restore, `resume` and then start, no longer works: the command exits with 1, and says to start the nodes first. A node that restarts before the first new round asks again.

**What I rejected.** The old order could be kept by a token outside the disk, in shared memory or a process that lingers. But the word would still be given before the start that it is about. A copy of the disks could run in between, so it would need a time limit again.
