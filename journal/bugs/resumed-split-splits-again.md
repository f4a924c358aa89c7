# A repeated `split` made a third shard

**Found by** the tester of the operator's changes (a model). An earlier review had seen it after `recover`.

**How it showed.** `split --shard 0` was interrupted, another change was made, and the split was run again as it had advised. Shard 0 was split a second time, which cannot be undone.

**Cause.** The other change replaced the pending record, and without `--at` the repeat matched no split in the roster.

**Fix.** `unreported-splits.json` in the operator's folder keeps each split's request until a run of that command has reported its end.

**Not chosen.** Dropping the note when any survey shows the split done. It usually *is* done by the time of the repeat, which would then split again.

**Test.** `TestARepeatedSplitIsTheSameSplitWhateverCameBetween` failed before.

**Cost.** Someone who never repeats an interrupted split, and later wants a second with the same words, gets the report of the first, and must run the command again. Backups do not carry the note.
