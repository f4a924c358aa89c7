# Doubtful data needs four intact seats

**The problem.** The fifth release listed five ways in which old data certified a state twice with nobody's word. Each was an exception that let a copy go on: beside a bucket that ended with it, beside a node that had outrun it, beside most of shard 0, or with no stamp at all. Each exception had been narrowed after a test, and the next test found its neighbour: a bucket that had been left, a holder that stopped early, an idle certifier that had learned its round from the copy itself.

They share one cause. A bucket, a replica or a gateway shows that a round exists. None shows that it was the last, because the network does not need any of them to certify the next. It does need five seats.

**The rule.** A certifier signs nothing until it has merged the locks and marks of five seats, its own included, of which four are intact. Data is intact if it has a fitting stamp and has seen a round certified. Only the operator's word replaces the count, or a first start. The wait for every node and the archive stays beside it, as it catches what the count cannot: snapshots, which look intact.

**Why four.** Five seats lock each round, so any four include two that did. Losing the lock takes two hidden faults, and a third seat that has forgotten. `TestEveryMixOfSeatsWaitsOrKeepsTheLock` runs a real certifier against every mix of holding, missing, doubtful, hidden and dead seats, and requires just that. Three would fall to one hidden fault beside two copies. Five would stop one restored seat whenever two others are down.

## Options

| Option | Gain | Cost | |
|---|---|---|---|
| Narrow each exception again, as by counting a holder by the round that it had at its start | Some moved networks need no word | Closes the idle node, and not the holder that stopped early or the bucket that was left, which nothing on any disk shows | Not built |
| Count in the gate, from the answers to its own poll | No change to the certifier | The poll and the catch-up are two exchanges. A seat could be counted in one, and the locks come from four others | Not built |
| **Count where locks are merged** | The flag travels with the lock | The certifier starts before its wait is over, so the gate must keep replicas and gateways from it, or they would serve from its old round | Chosen |
| The same, with the certifier started during the poll, so that there is one wait | One question to the operator | It would brief its checkers and write its files before any node had answered | Not built |
| The count in place of the wait for every node | A dead machine holds no restart | Three snapshots can fork, though a silent node has the rounds | Not the default. It would change only `coldObstacle` |
| Certifiers wait for every replica too, and `leaders.go` goes | 30 lines fewer | After a power cut, one dead replica, the commonest loss, would need five certifiers' operators, and so would every recovery | Not built. Only that file's part about copies went |

A replica lost its own count and its stamp. It cannot lead without five seats' grants, and those carry the marks.

**What it costs.** Every network that moves to other disks needs `resume` on five certifiers, also with its archive in a bucket. So do four restored certifiers beside an intact shard 0, and an upgrade from the first three releases. The scenario *old-disk-all-but-leaders* needs the word whenever the certifiers know themselves for copies, since it is the holder that stopped early, seen from inside. It needed none before if it had no archive. A running network pays nothing, and an ordinary start sends no more messages.

## What a stamp can rest on

The stamp was an inode's number and birth time. On ext4 with 128-byte inodes there is no birth time, and a stamp that is renewed by a rename alternates between two numbers. So an old copy fitted again after every second renewal, and spent twice.

| Candidate | A copy passes? | An ordinary restart fails? | |
|---|---|---|---|
| Inode number alone | Yes, every second time | No | Dropped. Such a stamp of an earlier release counts as a copy |
| Device number, mount ID, boot ID, machine ID | Yes, in place | Yes: a reboot, or a volume attached to another node | Never used |
| Modification time, extended attributes | Yes: `cp -a` keeps them | No | Never used |
| **Birth time** | No | No | First choice, in the old format |
| Generation number, by `ioctl` | No | No | NFS does not give it. The handle includes it |
| **File handle** | No: NFS needs it to differ when an inode is used again | No: NFS needs it to outlast a reboot | Second choice. FUSE need keep neither rule, so it is left out |
| **Change time** | No: no call sets it | After `chown` or `chmod`, as Kubernetes does to a volume unless its policy is `OnRootMismatch`, which the manifests set | Last choice, as it fails on the safe side |

A file cannot hold its own change time, so the last choice uses an empty file beside the stamp. A stamp is checked by whichever identity it has, so a kernel that starts to give birth times does not turn the original into a copy. The second choice was run on real ext4, and the third by leaving the others out. Neither was run on NFS or FUSE.

## Wrong guesses

- With two alternating anchor files, the last stamp but one still fitted, as its anchor was still there. `TestAnOldStampNeverFitsAgain` showed it. The old anchor now goes once the new stamp is stored.
- "Intact once it has seen a round certified" left a gap in a new network. A power cut as the first round was announced could leave that round on a replica and no seat intact, so the network asked for its operators. A seat that has found the network new, from every node's own answer, is now intact from its first vote.
- The word was first checked only where the count is. A snapshot of memory then woke with a certifier that had caught up on a word that the gate had since forgotten. The gate therefore goes on comparing the tally with its own excuse until a round is certified.
- `resume` was expected to print the last certified round. After a power cut it can print one up to three earlier, as a round is stored only with the next vote. Those are locked, and come again unchanged. The manual says so.

## What is left

If three seats are on snapshots or lie, and no node that answers and no archive has a later round, rounds are certified twice. A network that lost power reads the same bytes, and must resume. That is outside the fault model, and so is an untrue `resume`. A copy that is written over its own files within 30 s of being made, after a crash, is such a snapshot.

A copy beside two liars is the third fault, though the model allows any number of copies. It can then miss a lock, and the sequencer's log makes up for it (*old-disk-beside-liars*).

That gap was later shown to lose accepted spends and give a stale *unspent*, and is closed: [a restored seat beside two liars](a-restored-seat-beside-two-liars.md).
