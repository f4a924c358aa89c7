# An import took the wrong hash from a shifted row

**Found by** the tester of clients and imports (a model). It was a known issue.

**How it showed.** A row had an unquoted `2,500`, and left out its empty last cell. Its width was right, so the issuer's hash was read as the source, and the real state was spent again.

**Cause.** Only a row's width was checked.

**Fix.** A shifted row reads as a state only if a hash moves in from an extra column on one side, and one moves out into an extra column on the other. The import notes whether each extra column has held a hash, text or nothing. It refuses once two columns with one of the state's between them have both held a hash, and one has also held text or both have also been without. The order of the rows does not matter.

**Test.** `TestAShiftedRowIsRefusedWhereverItStands`.

**Cost.** A sound list with optional hashes in extra columns on both sides is refused, until one of those columns is removed.

**Passed over.** Refusing every hash in an extra column would refuse each list that has a transaction ID.

**No fix is possible** for a well-formed wrong hash, or a wrong ID under `--trust-state-ids`. Any 32 bytes are a possible source, payload or ID, and the list has no signatures. So the wrong list is exactly the right list of other states, and the import has no other input.

**What remains, and could be narrowed.** A shift is still missed if the column that it empties has a hash in no other row, as when every row is shifted alike. A `state_id` column catches every shift of an owner or a source.
