# `reports` destroys the last copy of a shop's sales

**Found by** the tester of issuers (a model), by following the command's own advice after a lost disk.

**How it showed.** With the seed put back and the store lost, `reports` replaced the shop's file with an empty one, and exited with 0.

**Cause.** It never read what it replaced. Only `books` did.

**Fix.** `reports` keeps every report that the file has, and adds its own. Every other `--out` and `--invoice` refuses a file of reports, a wallet's record, and a seed that is written in groups. `books` and `grant-pass` refuse a wallet with no store, which called every true voucher unissued.

**Not chosen.** Refusing the file: a till that has lost its store would fail every night, until someone deleted the file.

**Cost.** A file of reports never shrinks by itself.

**Test.** `TestNoCommandOverwritesTheLastCopyOfASale`.
