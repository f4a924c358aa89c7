# The genesis

## Generated leaves

Benchmarks need 200M to 2 billion leaves that any machine can produce for its own subtrees, in ID order, and that a load generator can look up by number. We weighed three ways and built the last.

| Way | Trouble |
|---|---|
| Hash the index | Each machine must make all the leaves to find its own, then sort them |
| Put leaf i at a random place in the i-th of N equal slots | Sorted and quick, but too even. Every bucket would have the same count, and they would all split in the same rounds, which no real tree does |
| Send a binomial share of each node's leaves to the left, from the root down | Needs a binomial that is the same on every platform |

Up to 512 leaves toss real coins, by counting bits. More use an integer approximation of the normal curve. A scan costs 44 ns a leaf and a lookup 0.6 µs. A test checks that the counts under a prefix have a variance equal to their mean, and another pins the output, since it is part of a network's root.

## Importing a list

The lax quoting and the lists with no header that are described here proved wrong: see [strict-import.md](strict-import.md).

A row that is skipped or misread leaves a spent state spendable, and nothing later will notice. So the reader is generous about form, and stops at any doubt about content.

- A row above the data is a title only if a known header follows it, or if it is one cell with nothing like a hash. Otherwise a typing mistake in the first row of a list with no header would drop that row in silence.
- Strict CSV quoting refuses a note like `5" nail`. Lax quoting lets an unclosed quote swallow the rows after it, with no error. We read laxly, and refuse a cell whose later lines look like a row.
- JSON is read key by key, because decoding into a map hides a repeated key. JSON Lines is the slow path: all of `init` took 5.7 µs a row against 1.7 for CSV, on a busy machine.
- Rows are sorted in runs and merged, not dealt out by first byte, so that memory does not depend on the IDs being uniform. The line number travels with each row, so a conflict names both lines.

We ran `init --import` on 177 automatic variants of four sample lists, with other separators, encodings, titles and so on. One was misread in silence: a list with no header and its two columns swapped. Nothing in such a file can show that. Refusing every list with no header seemed too harsh, so the import now warns, and prints how it read the first row. Two JSON files with a line of text on top were taken for CSV and got a confusing error; that is fixed. We left rows of totals or units as errors that name their line.
