# Review of the handling of damaged disks

A second reader tried to break [that change](../damaged-disks.md).

## What broke

| Fault | How it was shown | Change |
|---|---|---|
| The log joined a new term to a stale tail | Entry 5 of term 2 replaced entry 5 of term 1. Its header was then zeroed, and entry 6's made unreadable. The log opened with the old entry 5 followed by entries 6 to 8 of term 2, which no leader ever had. A leader compares only the newest position, so it would have taken that log for its own | An unreadable header is bridged only if its entry is of the same term as the one before |
| An entry with several unreadable blocks cost every later entry | Each block counted as a lost record, and only one was allowed | The positions on either side decide, and the count is gone |
| Files of one copy and of two had the same version | By reading | Two copies are version 3. Versions 1 and 2 are still read. An earlier release refuses version 3 by name |
| A block that had once been bad cost each later write two more system calls, until a restart | Two writes made six calls | The guard forgets a block once it is written |

The first change has a price. If the unreadable header is the first of its term, the log now ends before it, as it did in the last release, and the leader sends the rest again. That is one block for each term. Two ways to keep the bridge there were weighed on paper. Requiring that no record was ignored fails, because a zeroed header ends a segment's scan and leaves no sign. Asking a peer for the previous term comes too late, because the log is in use before the entry is mended.

The log's own hiding of a failed sync is removed. The leaf store's stays: it also covers a failed write of the manifest, and the mirror and the backup open the store with no guard.

## What held

- Both sweeps now also strike whoever leads at the time. With a follower, a certifier and the leader, `ENOSPC` and `EDQUOT` each gave 77 resumptions and 106 stops, and `EIO` 27 and 157. None hung. The damage sweep first failed with a leader, because it sent spends once, while there was none. It now waits for one.
- By reading: a reused segment's old records have another salt, so the longer scan cannot take them. A peer supplies only an entry of the very position that was asked for. A mending write overwrites only sectors that have just failed again.
- By reading: a certifier that loses its votes or its handovers starts as on an empty disk. It votes only after four peers have answered, and counts as one of the two faults.

## Left

- Through the page cache, Linux should fail a whole page for one bad sector. The guard's keeping of a block's sound sectors would then keep nothing, and the cost is the 4 KiB that the manual states. Nothing was tried on a real drive.
- If both copies of a cell fail twice while another block of the file can be read, the file is removed, even if the fault would have passed.
- An entry whose header was lost has no checksum of its own until it is mended. It rests on the peer's check of its copy.
