# An import dropped `#N/A` rows as comments

**Found by** the tester of backups (a model).

**How it showed.** Rows of `#N/A` or `#REF!`, and `#1003,,,`, were left out with no word, and their states were spent again.

**Cause.** Any row that began with `#` and had no hash was a comment.

**Fix.** Such a row is refused if its first cell is a number or a word in capitals, which covers a spreadsheet's errors in any language. It is also refused if it is as wide as the header, unless it is `# words` with empty cells after it, which is how a spreadsheet saves a comment.

**Test.** `TestOnlyACommentIsPassedOver`.

**Cost.** `#TODO`, and a comment with as many commas as a row, are refused by line.
