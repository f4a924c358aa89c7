# A ticket that was called doubtful was admitted later

**Found by** the tester of the gates' first fixes (a model).

**How it showed.** One turnstile sent the holder to the attendant, and the next admitted the same ticket. Both SDKs.

**Cause.** *Doubtful* was not recorded, and the first process still held the receipt in memory.

**Fix.** A doubt is recorded, and the scan that holds the receipt looks for one before it opens: see [the new design](../gate-receipts.md).

**Test.** `slowScans`, and "a ticket that was called doubtful is not admitted by the slow scan that held its receipt".

**Cost.** A scan that is held up for 5 s after its receipt's round, while a copy waits at a gate with the same records, ends doubtful too. One that only waits for the network [no longer does](lost-link-makes-shared-ticket-doubtful.md).
