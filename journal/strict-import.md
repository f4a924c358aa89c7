# Reading a spent list strictly

## The problem

A review gave the released `init --import` two three-row lists, and both imported with no word. In one, `"7 west` opened a quote that the next row closed, and two leaves came out. In the other, an unquoted `2,500` shifted its row, so an issuer's hash was bound to the state ID. The first reader had chosen lax quotes and any row width, and looked for damage afterwards. It also took `state_hash`, `state` and `id` for the state ID, which are the names an older system gives to its source hashes.

When the new table of bad lists was run against the released reader, it imported 22 of them without an error. One was a whole row above the header, which it took for a title.

## Choices

| Question | Options | Chosen |
|---|---|---|
| Quotes | Lax with a check afterwards; strict | Strict. It now refuses `5" nail` and a bare `="…"`, by line. Strict is not enough: two stray quotes in one column are valid CSV of the right width. So a cell with both a line break and a hash is refused too |
| Width | Allow empty cells past the header; exact | Exact. When the last column is an empty note, a shifted row is wider by just one empty cell |
| Titles | Through the CSV reader; line by line | Line by line, so a quote in a title reaches nothing. The released reader refused a title with an open quote |
| A hash in a title | Never; one after a label | One after a label, since a title may name a network and a state needs two hashes. Not above JSON: a pretty-printed row has one labelled hash on each line |
| `payload` and `payload_hash` together | Rank the names, as before; refuse | Refuse. A rank is a silent guess |
| An `owner` column of addresses | Trust it; check every key; check the first 1,000 | The first 1,000. Half of all hashes are not curve points, so a wrong column cannot pass, while one damaged key would be caught only half the time anyway. We did not time checking them all |
| Nested JSON | Ignore extra keys; refuse a state inside one | Refuse, or the inner states would be dropped |

What no reader can see: a row with one cell too many before its hashes and one too few after them, where a third hash slides into place.

## A lone `state_id`

The third release took that column as written, and warned of it in its docs. An exporter who put the old system's own hashes there got a clean import, a root and a leaf count, and every voucher could be spent again. Both kinds of hash are uniformly random, so no reader can tell them apart.

| Option | Verdict |
|---|---|
| Keep the warning | Rejected. The default stays wrong |
| Also refuse any spend whose *source* is an imported ID | Rejected on paper. A second lookup and a second absence witness for every spend, for ever, and it would let one owner's hash block another's state |
| Require `owner` and `source`, always | Rejected. A list from `keelstone export` has neither |
| Require them, unless `--trust-state-ids` is given | Chosen. It breaks scripts that import such a list, with a message that names the flag |

P-256 owners had to use the lone column, since `owner` took only 64 digits. It now takes their 66, so nobody who has the keys needs the flag.

## Checks

A property test writes lists as an exporter that quotes nothing would, and asks that the rows come out exactly as meant up to the first that does not, and that the error name that line. Its fuzz target passed 660,000 runs.

Of 200 automatic variants of four lists, 169 gave the expected result, none was misread and none crashed. The other 31 were refused: damaged hashes, no rows, code fences, rows of totals or units, and invalid JSON. Our first samples were all refused, because we had made up their owners from random bytes.

| List | Released | Now |
|---|---|---|
| 1,000 rows of CSV | 0.10 s | 0.10 s |
| 4M rows of CSV, median of 5 | 5.0 s | 4.9 s |
| 2M rows of JSON Lines, 2 runs | 12.0 to 12.6 s | 8.9 to 9.4 s |

The machine was busy, and CSV runs varied by a second. A first draft parsed each payload twice to tell a row from a repeated header, and was slower in two runs of three; now its length tells. JSON gained when each value was decoded once, not twice. We had meant the reader to shrink. The guessing went, but owners, sources and the new refusals added more.
