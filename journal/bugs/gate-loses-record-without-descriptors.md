# A gate that was short of file descriptors lost a scan's record

**Found by** the tester of the SDKs (a model).

**How it showed.** *Undecided*, and then *used* for ever. Both SDKs.

**Cause.** The record was unlinked before the folder was opened for its sync, and writing it back needed a descriptor too.

**Fix.** The record is [renamed](gate-crash-uses-up-ticket.md), and renamed back, which needs none. If even that fails, the ticket is *doubtful*. A record that cannot be read is an error, never an absent one.

**Tests.** `TestAFolderWithNoDescriptorsKeepsItsRecord`, and "a folder with no descriptors keeps its record". **Cost.** None.
