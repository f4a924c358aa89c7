# A `resume` of restored data never lapsed

**Found by** the tester of the last fixes, a model. It was a gap in the dated word.

**How it showed.** Such a word, kept in a snapshot, still counted 905 s later, and a state was spent twice.

**Cause.** For restored data the word only renamed a mark, which has no date.

**Fix.** The mark now stays on the disk until the node has seen a new round. The word is [an answer to one wait of one process](old-word-in-a-snapshot-spends-twice.md), like any other, and has the same cost.

**Tests.** `TestNoSnapshotBringsAWordBack`, and `TestANodeThatWakesHasForgottenTheWord` for a snapshot of memory, which had the same fault.
