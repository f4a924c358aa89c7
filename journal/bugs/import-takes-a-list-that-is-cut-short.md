# An import took half of a list that was cut short

**Found by** the tester of clients and imports (a model).

**How it showed.** A `.gz` that had been copied in part was piped in, as the manual advised. Where the cut fell in a note, `init` took 1,000 of 2,000 states and exited with 0.

**Cause.** The end of the input counted as the end of a row, and the pipe hid `gzip`'s failure.

**Fix.** A last line with no line break is refused, unless it ends in one of the state's hashes, which cannot be cut unseen. That still misses a cut at a row's very end, so `init` now unpacks a `.gz` itself, and checks its trailer.

**Test.** `TestAListThatIsCutInARowIsRefused` and `TestACompressedListIsCheckedToItsEnd`, each at every byte. The generator of careless lists now ends its last line.

**Cost.** A whole list that ends in an extra column with no line break is refused, with a message that says to add one.

**No fix is possible** for a plain list that is cut between rows. It is, byte for byte, the right list of a system with fewer spent states, which must be taken.

A second model checked that. Only something from outside the list can tell them apart, such as the older system's own count. To require a count or a `.gz` would refuse every released import, and would not close the gap: whoever has only the cut file counts or packs that. `init` prints the count for the operator to compare.
