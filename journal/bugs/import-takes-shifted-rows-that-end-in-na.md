# An import took shifted rows that ended in `NA`

**Found by** the tester (a model) of [the fix for rows that have all moved](import-takes-rows-that-are-all-shifted.md), on real processes.

**How it showed.** With the emptied column written as `NA`, `None`, `NaN` or `#N/A`, `init` took the list, and a rival of an imported state was certified.

**Cause.** Only an empty cell, `NULL` and `\N` counted as empty.

**Fix.** The usual placeholders of spreadsheets and scripts count too. They do not excuse a missing hash, so nothing is taken that was refused before.

**Test.** `TestRowsThatAreAllShiftedAlikeAreRefused` has two more lists, which fail without it. The tester's script passes.

**Cost.** A right list with a column of nothing but placeholders, across the state's from one with hashes, is refused until that column is removed.

**What remains.** A placeholder of the exporter's own making looks like any other value.
