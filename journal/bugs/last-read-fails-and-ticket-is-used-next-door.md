# One failed read made other gates call a ticket *used*

**Found by** the tester of the last fixes, a model.

**How it showed.** A scan's last read of a shared store failed. Every other gate then said *used* of a ticket that admitted nobody, in
either SDK. The first gate would still admit it.

**Cause.** The scan had taken its record when the read failed. Another gate took the missing record for an admission.

**Fix.** A scan that holds the receipt and stays shut records that under the ticket's name, as `.shut`. Another gate that finds it goes on to
the receipts, which alone decide. Looking for the bound scan's `.gave-up` would miss the case in which one scan binds the ticket and another gets its receipt.

**Test.** `failedLastRead` in Go and its twin in `gate.test.ts`. Both said *used*.

**Cost.** One more read before *used* of another gate's ticket. Until the failed gate can write again, the store is that of
[a gate that died just before it opened](../gate-receipts.md#where-it-is-impossible-to-know).
