# An import took half of a list that was cut short

**Found by** the tester of clients and imports (a model).

**How it showed.** A `.gz` that had been copied in part was piped in, as the manual advised. Where the cut fell in a note, `init` took 1,000 of 2,000 states and exited with 0.

**Cause.** The end of the input counted as the end of a row, and the pipe hid `gzip`'s failure.

**Fix.** A last line with no line break is refused, unless it ends in one of the state's hashes, which cannot be cut unseen. That still misses a cut at a row's very end, so `init` now unpacks a `.gz` itself, and checks its trailer.

**Test.** `TestAListThatIsCutInARowIsRefused` and `TestACompressedListIsCheckedToItsEnd`, each at every byte. The generator of careless lists now ends its last line.

**Cost.** A whole list that ends in an extra column with no line break is refused, with a message that says to add one.

**No fix is possible** for a plain list that is cut between rows. It is, byte for byte, the right list of a system with fewer spent states, which must be taken.

A second model checked that. Only something from outside the list can tell them apart, such as the older system's own count. To require a count or a `.gz` would refuse every released import, and would not close the gap: whoever has only the cut file counts or packs that. `init` prints the count for the operator to compare.

## Closed

No reader can tell, so the reader is now given something to compare with. `init --import` requires the older system's own count of distinct states, and one of its spends. Options weighed:

| Option | Why not |
|---|---|
| Print the count, and tell the operator to compare (as before) | A warning. Nothing fails if it is skipped |
| Require a trailer or a checksum in the list | Older systems do not write one, so the operator would compute it from the cut file |
| Count rows, not distinct states | Repeated rows could mask a cut |
| **A count and a sample, both required** | Chosen. The sample also catches columns that are all shifted, and a wrong `--trust-state-ids` |

A refusal says *fewer* or *more*, but not the count that was found, which would be pasted into the flag. Both checks ride on the pass that writes the share, so they cost one comparison a leaf. A count that was taken from the cut file is still believed.
