# No rescan was admitted while certification took longer than the timeout

**Found by** the tester of the gate's redesign (a model).

**How it showed.** With certification and the timeout both at 3 s, six scans admitted nobody, and each used up a receipt. Both SDKs; the last release admitted the second scan.

**Cause.** Since [the redesign](../gate-receipts.md) a scan needs its own receipt certified, so rescans made no progress.

**Fix.** A scan that passes a receipt which was given up gives its own 15 s, even past its timeout. A cancellation still ends it, though in Go only one that comes before the deadline.

**What lost.** A rescan cannot open on the earlier receipt: its give-up is on disk, so a restored copy would pass it and admit again. Holding the give-up back would make a restart after a timeout doubtful.

**Test.** `lateRescans`, and "a rescan that passes a receipt outlasts its timeout, but not a cancellation".

**Cost.** Such a rescan can answer up to 15 s late. In the tester's case the third scan is admitted, not the second. Certification that takes over 15 s still needs a longer timeout.
