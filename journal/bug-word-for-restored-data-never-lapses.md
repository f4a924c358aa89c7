# A `resume` of restored data never lapses

**Open. Found by** the tester of the last fixes, a model, in one run. It is a gap in [the dated word](bug-old-word-in-a-snapshot-spends-twice.md).

**How it shows.** Such a word, kept in a snapshot, still counted 905 s later, and a state was spent twice.

**Cause.** For restored data the word only renames a mark, which has no date. No fix has been tried.

**Test.** `word-for-restored-data-never-lapses` in `test/known`. It takes 16 minutes, which is past the runner's limit.
