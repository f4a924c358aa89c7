# An import took a row that was shifted between two columns of hashes

**Found by** the tester of the fixes to `recover` and the import, a model. [The simpler rule](import-still-drops-or-misreads-rows.md) caused it.

**Cause.** That rule lets a column with `hash` in its name have blanks. With one on each side, a hash could leave `prev_hash` as another
entered `next_hash`, which the rule before it had caught.

**Fix.** Two such columns may not both have blanks if the state's lie between them. **Test.** A case in `TestAShiftedRowIsRefusedWhereverItStands`.

**Cost.** Such a list is refused until one of them is dropped.

The same tester saw a database's `NULL` or `\N` in such a column refused as a shift. They now count as blanks.
