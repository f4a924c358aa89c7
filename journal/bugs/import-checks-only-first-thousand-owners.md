# An import checked only the first 1,000 owners

**Found by** the tester of clients and imports (a model). It was a known issue.

**How it showed.** Two lists were joined, and the second had addresses under `owner`. Its 200 states were spent again.

**Cause.** The check was limited for speed, on the guess that a list is the same throughout.

**Fix.** Every owner is checked.

**Test.** `TestEveryOwnerIsChecked`.

**Cost.** About 5 µs a row: 500,000 rows took 4.0 s of user time, up from 1.3 s, in one run of each on a busy machine.

**No fix is possible** for one wrong owner that is a point on the curve, as half of all hashes are: it is some other owner's key. A run of n addresses passes once in 2^n.

**Checked by a new tester (a model).** The three arguments that no fix is possible hold. Four claims beside them do not: one-cell error rows such as `#¡REF!` still pass as comments, two more kinds of shift are missed, and a last P-256 owner that is cut by two digits is often accepted. These are open.
