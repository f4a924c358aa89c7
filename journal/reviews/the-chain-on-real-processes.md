# The chain of rosters and generations, on real processes

A second reader (a model) acted as an operator with the manual. Each network ran on one machine, with about ten spends a second. At the end, every spend that had been called accepted or certified was looked up, and every root that a gateway had given was asked for again. Most cases ran once, and many on a file system in memory, so none says anything about syncs.

## What broke

**Entry 1 could take an old roster, for good.** A network of the seventh release split a shard. Its certifiers were then restored from backups that predated the split, started on the new program, and resumed. The message asked the operator to vouch that no node had been *moved or replaced*, which was true. The seats put their own roster into entry 1. Every replica and the operator's folder went back to it, the new shard was shut out, and `status` said "no problems". No later roster can undo that, as the split has already been certified.

The seventh release mended this by gossip, and the chain had deleted that: a node takes only entries, and before entry 1 there are none to take.

| Fix | Why, or why not |
|---|---|
| Before entry 1, take a later roster from any peer, as before | It brings back the thief's way in, and fails if a rotation lies between the two |
| Refuse only to found the chain | Rounds would go on under the old roster, with nothing said |
| **A certifier with no entry waits while a replica has a later roster** | Chosen. It needs no signature to check, so it works across a rotation, and no `resume` ends it. Five seats that have the roster free the rest. Otherwise the message names the files to copy |

A seat's or a gateway's claim holds nobody, as either may lie. The price: if fewer than five running certifiers have the last roster at the upgrade, the operator copies it by hand. If no listed replica answers at all, the runbook's comparison of versions is the only guard.

## What held

| Area | Cases |
|---|---|
| From the seventh release | After a move, a split, a `grow`, a replaced and a moved certifier, a rotation and a `recover`. Killed, with a certifier and a replica that had missed a rotation. With a stale operator's folder and a wiped certifier. Without two certifiers. With two that had missed a split, and a third dead. In the middle of a replacement. Copied to other files. All certifiers back on their backups from before the upgrade. Each then took a move, a wipe, a rotation and a replacement |
| Wipes | One, two together, one three times, three with one `resume`, one in a full stop. Two dead and one wiped paused, named both, and went on with a fifth. In the middle of `certifier replace` (the newcomer too), `replace`, `move`, `recover`, and each step of `upgrade` |
| Backups and copies | Every certifier and replica from backups of different ages, then `recover`. Certifiers' whole folders likewise. Folders from `init` after three replacements and a rotation. A copy that runs beside its original gets no seat, though `status` then shows now one and now the other |
| The operator | Racing `move`s: one took effect each time, and the other said so. Eight commands, each killed up to four times. A request that was chosen after its command had timed out. Two replacements that wait, from two copies. An old key after a rotation, and a thief before one. Removed nodes that keep running |
| The switch | `benchmarks/run upgrade` at 300 a second: 24,305 spends, none refused, expired or unknown, and rounds at most 1.4 s apart |

In two runs, spends that were accepted in the moment before *every* replica of their shard was destroyed stayed unspent: three under the seventh release, and one under this. That is beyond the faults that *accepted* covers.

## Rough edges

- While an entry is chosen but does not count yet, a command can print "0 do", and that the roster "was made for another entry". It then ends rightly.
- A newcomer whose replacement was unapproved at the upgrade says that its peers "did not brief it yet", and not that it lacks approvals. `certifier replace` says so.
- A command with a replaced key says to "start the network", though that runs.

## Not reached

Several machines, read-only folders, checkers, liars, and `recover` overtaken in the middle of its suspension.
