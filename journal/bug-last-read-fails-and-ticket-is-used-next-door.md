# One failed read makes other gates call a ticket *used*

**Open. Found by** the tester of the last fixes, a model.

**How it shows.** A scan's last read of a shared store fails. Every other gate then says *used* of a ticket that admitted nobody, in
either SDK. The first gate would still admit it.

**Cause.** The scan has taken its record when the read fails. Another gate takes the missing record for an admission, and does not look
for the note that the scan gave up.

**Test.** `last-read-fails-and-ticket-is-used-next-door` in `test/known`. No fix has been tried.
