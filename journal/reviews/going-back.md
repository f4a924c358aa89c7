# Review of going back in time

A second reading of [the start after a full stop](../going-back.md), with tests on the simulated world and on real processes.

## What broke

| Fault | Fix |
|---|---|
| A node took a forged handover for good. It had been cut off while the committee changed, and the first to answer were liars with retired keys and honest peers that had been cut off with it. One lying replica was enough for a certifier, even one with intact data. Two lying certifiers were for a restored replica | Vouchers no longer suffice to take a round: five certifiers must have answered. Certifiers and restored replicas wait for that, and could not work with fewer anyway |
| `resume --last-state` on a restored replica made it start before its first try at the archive, although that was readable and had later rounds | The operator's word waives only an archive that has failed |
| `chown`, `chmod`, a new security label or a hard link changes a file's time of change, and so made a false copy. After a power cut with one node lost, intact disks would have waited for an operator. Found by reading | The stamp holds its own inode number and time of birth, and each run makes a new one |
| The list of messages that carry rounds still lacked `certifier.Knowledge` and `ballot.Commit` | `wire.RoundsIn` finds them by the types of their fields, and the list is gone |

The stamp also replaces three files with one: a stamp that does not fit is itself the mark of a copy, until the node has seen a round
and writes a new one. It misses one case that the time of change caught: a copy taken while the node ran, and written back over the
same files with no restart between. That gets the timed wait, as a snapshot does.

`held` and `waived` stay. Without the first, `resume` would leave a waiver on nodes that wait for nothing, and later snapshots would
carry it. The empty marks have no contents to give a version, and the three other files have one.

## What held

- **A forged fork.** Both certificates must be of the committee in office, and every field of a header is signed. I found no way to one.
- **A certificate as a base.** `TestExplore` now offers every commit certificate as a base, and finds no fork: 215,050 states for two
  ballots and two rounds, against 208,972 without. It finds one if such a base needs no statuses. With a certified base allowed in later
  headers too, the interleaved search did not end within 90 s, so only `TestACertifiedAncestorIsNoBaseForARival` guards that rule.

Seconds on one busy machine, with rounds of 200 ms and an archive, one run each:

| | 117731d | Now |
|---|---|---|
| One certifier restarts, until it has caught up (three runs) | 0.12 | 0.12 to 0.15 |
| All restart, until four more rounds | 1.07 | 1.05 |
| The same, with two certifiers and a gateway down | 1.04 | 6.14 |
| The same, after `chown -R` and `chmod -R` | 1.13 | 6.16 |

## Left

- One silent node delays a start after a full stop by up to 2 minutes, and a wholly copied network until its operator speaks. That is the design.
- A replica that lies can say that it has read the archive, and its peers then start without. They go on reading, and stop the network
  if it has a later round. One that can write to the archive can make it unreadable, which holds a cold start for the operator.
- The poll keeps its own rule beside `trust.Judge`. The judge leans on the roster, which a snapshot takes back too, and it would refuse a
  handover that only one holder remembers.
- A snapshot that includes memory resumes with no start, so only a late holder stops it.
