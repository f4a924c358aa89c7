# An import took columns that shifted after the expected spend

**Found by** the tester of the fixes for losses, a model, on real processes.

**How it showed.** Under `owner,previous,source,payload,next`, the hashes of the later rows had moved one column. `--expect-spend` named an earlier row,
so `init` took the list, and the later states could be spent again.

**Cause.** Where every column has hashes, a shift leaves no trace in the list. Only the expected spend shows it, and only if that lies below it. The manual
advised the last row, and nothing required it.

**Fix.** If a list has an extra column of hashes that could so take the place of a state's, the expected spend must be its last row.

**Test.** `TestColumnsThatShiftAfterTheExpectedSpendAreRefused`.

**Cost.** A right list of that shape is refused until the operator gives its last row's spend.

**No fix is possible** for rows that shift and shift back above the last. That file is, byte for byte, the right list of another system with the same count
and the same last spend, and that one must be taken. More samples only move the place: nothing short of the older system's word on every row tells them apart.
