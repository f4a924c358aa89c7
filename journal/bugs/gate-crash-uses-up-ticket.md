# A gate that was killed while it synced used up the ticket

**Found by** a review of the clients (a model). The tester of clients' known faults (a model) showed that it was wider than the manual said.

**How it showed.** Killed in the sync after its proof, the gate gave no verdict, and then said *used* for ever. Both SDKs.

**Cause.** It unlinked the only record, and then waited for the disk.

**Fix.** It renames the record to `.taken`, syncs, and unlinks that as its last act, with no sync. A rescan that finds the trace says *doubtful*, so that an attendant decides.

**Tests.** "a gate that dies while it syncs leaves a record that is found" copies the folder inside the sync. Go's "after a crash at the last step" starts from that disk; only the tester's script kills a Go gate there.

**Cost.** After a power cut, the tickets of the last few seconds can be doubtful though they were admitted. None is admitted again.

**What remains, and why no fix is possible.** The gate can still die between that unlink and the opening, and then says *used*. Recording and opening are two acts, so a crash just before the opening and one just after leave the same disk and the same network. Whatever a rescan then says, it says in both: *admit* lets one holder in twice, and anything else shuts the other out. Only the turnstile knows. Moving the unlink after the opening would turn this *used* into *doubtful*, but needs a call from the program, and released programs, which make none, would find every rescan doubtful. In a database the gap also holds the DELETE's commit.

**Windows** was not tried. The Go client does not build there. TypeScript now opens a folder for writing there, as Windows syncs nothing else; if that fails, no spend is sent.

**Checked by a new tester (a model).** A crash just before the opening does look like one just after. But the silent *used* is not forced: a call by which a program confirms the opening would end it for programs that make it.

**Later** [a simpler design](../gate-receipts.md) replaced this one.
