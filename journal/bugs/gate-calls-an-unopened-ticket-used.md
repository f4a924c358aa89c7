# A gate called a ticket *used* that had never opened it

**Found by** a tester of the gates, a model. The README had admitted it.

**How it showed.** A gate died just before it opened. Or it died after sending its receipt, and its records were restored from an older
copy. A rescan said *used*, so no attendant was called. Both SDKs.

**Cause.** A scan showed that it had ended by having no record, which is also how a scan looks whose records are lost. And it removed
that record before the program opened.

**Fix.** A scan that sees its receipt adds a second record, which stays. *Used* now needs that record, and the first one gone. A gate
can be given the function that opens, and then removes the first record only once that has returned. From that call on it never records
that it gave up, whatever fails.

The second record is added before the first is removed. Added last, it would be seen during its own sync, and a crash there would say
*used*, which is [an earlier bug](gate-crash-uses-up-ticket.md).

**Tests.** `opensItself` and `lostRecords` in Go, and their twins in `gate.test.ts`. The first stops a scan at every step. Two older
tests expected *used* after a restore from before the admission, and now expect *doubtful*: those records are the same as in
`lostRecords`. One expected an empty folder, and now one record for each ticket.

**Cost.** One more sync in a scan, and one empty file for each admitted ticket. After a restore, tickets that were admitted since the
copy are doubtful, after 5 s. A gate that freezes for 5 s between its last read and the opening may open after another has said
*doubtful*, where that other said *used*.

## What cannot be fixed

- **A program that opens by itself, after the verdict.** It tells the gate nothing afterwards, so a crash just before the opening leaves
  the same disk and network as a normal admission. One verdict must serve both, and *doubtful* would call an attendant for every rescan.
- **A gate of another name, whose shared records have lost the scan.** It sees what a gate with records of its own sees. It says *used*,
  with the name of the gate to go to. To learn more it would have to spend the receipt, which would take the ticket from that gate.
