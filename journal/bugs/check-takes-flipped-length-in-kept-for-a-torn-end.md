# `check` took a flipped length in `data/kept` for a torn end

**Found by** the tester of the last fixes to `check` (a model).

**How it showed.** One bit in the length of a file's first record took it past the file's end. `check` read nothing more, and said intact.

**Cause.** Any record that ran past the end counted as one that a kill had cut short.

**Fix.** It does only if [no record can be made](kept-damage-is-never-mended-and-check-says-wipe.md) of the bytes from there on.

**Test.** `TestEveryFlippedBitIsReportedAndNoEndThatIsCutShort` flips each bit, and cuts at each byte. It also showed the opposite mistake: a file cut within the leading zeros of a length was called damaged.

**Cost.** Such a file is read into memory.
