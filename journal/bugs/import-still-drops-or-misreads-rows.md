# The stricter import still dropped or misread odd rows

**Found by** the tester of the import's fixes, a model.

**How it showed.** `init --import` took five lists with exit code 0, and a spent state of each was certified again: a row that was only
`#Error` or `#¡REF!`; two rows whose cells had moved sideways; and a list cut after the next row's leading `'`. A P-256 key in the last
column, cut two digits short, also read as an Ed25519 key.

**Cause.** Each [earlier fix](import-skips-spreadsheet-error-rows.md) described the bad rows that it had seen, and let the rest through.
One pattern tried to know every spreadsheet's errors. Another wanted hashes to come and go on both sides of the state's columns.

**Fix.** The rules now describe what is safe, and are shorter. A comment has a space after its `#`, or is a ruled line. An extra column has
a hash in every row or in none, unless its name says that it holds hashes, when it may have blanks. Any last line without a line break is
refused, unless it ends in a hash that cannot be a longer one's start.

**Tests.** New cases in `TestOnlyACommentIsPassedOver` and `TestAShiftedRowIsRefusedWhereverItStands`, and
`TestAListThatIsCutWhereItStillReadsIsRefused`. Two cases that those tests had wanted taken are now wanted refused, as they cannot be told
from lost rows: `#march`, which is `#Error` in another word, and a column `note` with a hash in one row.

**Cost.** Such lists are refused, by line, until a space is added or the column is dropped.

**Wrong guess.** My first rule for columns had no exception. It refused a list in the released tests, whose unused `source` column mixes
words and hashes.

**What no reader can see.** A list that is cut between rows is a whole list of fewer states. A wrong but well-formed hash, or a shift that
leaves a hash in every column that had one, gives exactly the bytes of the right list for other states. A `.gz` shows the cut.
