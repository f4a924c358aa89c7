# A replica ran on another shard's disk, and accepted spends were lost

**Found by** a tester (a model) who replayed accidents that operators of similar systems have reported.

**How it showed.** After a power cut, a machine had its two data disks under each other's mount points. A replica of shard 1 won an election with shard 0's log. Five accepted spends were proved unspent, and a rival of each was certified.

**Cause.** Nothing in `data/` said whose it was. Rounds are the same in every shard, and an election compares only terms and positions.

**Fix.** `data/` holds an empty file, `owner.NODE.NETWORK.KEY`. A node reads that name before it writes anything, even its pid file, and refuses another's. So do `check`, `backup` and `restore`. A name was chosen over contents: no flipped bit or failed read of a block can then stop a node, and it needs no room on a full disk. The key is there for certifiers and replicas, since `move`, `recover` and `certifier replace` give a name to a node that has made other promises. `--cancel` gives the name back to the old key, whose disk still fits.

Data that names nobody is new, or from an earlier release. It is adopted if it has the role's files, a round of this network, and leaves that start in this shard's range.

**Test.** `TestANodeRefusesAnothersDataAndChangesNothing`, with named and unnamed data. The upgrade tests adopt every release's.

**Cost.** After a full stop the network [waits for every node](disk-snapshot-certifies-a-state-twice.md), so a refused disk holds it up until it is put right. A moved or recovered node needs an empty `data/`: its predecessor's is refused. The first start on an earlier release's data opens the leaf store once more.

**Passed over.** Comparing the leaves with the newest stored cut would read the whole history, and a parent rightly holds ceded subtrees for a while. A shard's first subtree never changes, so the first that is held is compared with the roster.

**A wrong guess.** At first a `history` folder meant a replica's data. The test of a wipe that leaves stray files showed that only its file of rounds does.

**What remains.** Earlier releases stored nothing that tells two replicas of a shard apart, and the first two [nothing that tells two seats apart](unnamed-disks-of-two-seats-are-adopted.md). Such disks that are swapped before this release first starts are adopted. The tester found the swap within a shard harmless; two swapped certifiers each count as one of the two faults.
