# Going back unseen: what no fix can reach

Each argument gives two histories in which every running node has the same memory and clocks, and reads the same bytes and messages. It therefore acts alike in both. In the first the network must go on, so in the second it certifies a round again. To refute one, name something that a node can see in only one of the two.

A model wrote these. Another checked the first two in [their earlier form](bugs/disk-snapshot-certifies-a-state-twice.md).

| Script in `test/known` | The network must go on | It has gone back |
|---|---|---|
| `everything-goes-back-together` | It stops at round N, and starts again later | It runs on to M. Every disk, the archive's too, is put back to N, and it starts at that same time |
| `untrue-resume-spends-twice` | The silent nodes were destroyed at N, or the empty volumes are new. The operator says so | They ran on to M, or were deleted. The operator says the same words |
| `holder-that-joined-since-is-down` | It stops at N with roster R. The archive, if any, ends at N | At N the archive goes out of reach. A node joins, and it runs to M. All of R go back to N, the archive returns, and the new node is down or cut off. Nothing that they hold names it |
| `snapshot-of-memory-with-no-jump-of-the-clock` | At N the archive goes out of reach for a moment. Two certifiers may be down | It runs on to M. Its nodes, all but those two, are put back to N with their memory and clocks, and the archive is out of reach for that moment |

The third could be closed by a rule that no node joins until the archive has recorded it. That helps no network without an archive, and would stop the repair of a shard in an outage of the archive. With the archive in reach it adds nothing, as the later rounds are there.

That rule would not even prevent a fork. Leave the join out of the third history, as the rule would, and the same faults give the first: every holder has gone back. A node that joins only adds a witness. The operator's folder does name it, but no node can call the operator, and a start must not need one. The model that fixed the replayed word checked this.

In the fourth, the archive is the only witness. A rule that each round waits for it would be sound, but its premise is the first history, which must not stop. With the archive in reach, the replicas find the later rounds within ten seconds. They could be made to look before each round, with a short patience. That would narrow the window to a slow or absent archive, at the price of a read in every round's path. I did not build it. The script's gap is under ten seconds, because a process cannot be shown a frozen clock; a virtual machine can.

## Why one dead node still holds a full stop

I looked for a way to go on without a silent node when the archive can be read, now that seats keep rounds on disk. There is none:

1. The network stops at N with the archive current. Node X is dead.
2. At N the archive goes out of reach. The network runs on to M, as it must. All but X go back to N, the archive returns, and X is silent.

The seats' kept rounds went back with the seats. So going on in the first history forks in the second, although X remembers. A liar can be silent too, so one liar can hold a cold start, and nothing is gained by disbelieving what it says instead.

| Idea | Why it fails |
|---|---|
| Skip a node that was already dead before the stop | It may have come back after the snapshot |
| Skip gateways and checkers | In the second history X may be one, as a tester showed |
| Trust a disk if its machine has not rebooted since the node last wrote it | The folder may have been copied, and have run on elsewhere |
| Note in the archive that a round went unarchived | The archive is out of reach just then |

## A second reader

A tester, a model, checked these arguments. The third holds, and so does the cost of one dead node. The first holds only for snapshots of
whole disks: [copies of files can be seen](bugs/folder-synced-back-spends-twice.md). The second does not cover
[a true word that is replayed](bugs/old-word-in-a-snapshot-spends-twice.md), which has since been fixed. The fourth holds only while the archive is away too. With
the archive in reach, a shorter gap on the clocks could start a check that waits for nobody. That was not built.
