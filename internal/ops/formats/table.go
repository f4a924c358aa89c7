package formats

import "keelstone.example/keelstone/internal/sys/disk"

// Format is one set of stored forms. Each includes those before it.
type Format struct {
	Number int
	// Adds names what a program that knows only the format before cannot read.
	Adds []string
	// Migrations rewrite a data folder that is in the format before. They run in order, before the node opens
	// it, and on every role's. After a crash they all run again. Rounds wait for them, so anything large
	// must instead be read in both forms, and rewritten by its store as it goes.
	Migrations []func(data disk.FS) error
}

// oldest is the lowest format that this program can leave data in. It opens data of every earlier one, which names
// no format. Its stores read those forms and write their own, so the earlier program cannot take over again.
const oldest = 8

// table lists every format, oldest first. Up to 8, each is that of the release with its number.
var table = []Format{
	{Number: 1},
	{Number: 2, Adds: []string{"replica: the file released, for ranges that it has given away"}},
	{Number: 3, Adds: []string{"the archive", "history: the subtree roots, in a file of their own", "folder: the file has-run"}},
	{Number: 4, Adds: []string{"data: a stamp, which shows a copy", "gateway: its newest round, and the handovers"}},
	{
		Number: 5,
		Adds: []string{
			"data: an empty file names its node",
			"certifier: the spends and rounds that the archive lacks, in kept",
			"log and history: how far each is synced",
		},
	},
	{
		Number: 6,
		Adds: []string{
			"certifier: version 3 of the ballot, which names the sequencer, and the files kept.sizes and witnessed",
			"replica: the sequencer's record, in a file of its own on each candidate",
			"roster: sites",
			"log: each batch is written twice",
			"history: a split's subtree roots, in roots.splits",
		},
	},
	{
		Number: 7,
		Adds: []string{
			"archive: tallies, and in a folder, pack.zip",
			"certifier: the files floors and stash, and the roster's instances in the ballot",
			"certifier's folder: serial numbers in approved.json and cold-start.json",
			"sequencer's record: holders in groups, one for each shard",
		},
	},
	{
		Number: 8,
		Adds: []string{
			"data: an empty file names the format",
			"log and certifier: version 2 of the log's records and state, and of the marks, with a running hash",
			"archive: packs in any bucket, with version 2 in its label once any are relied on, first-bases and pruned.json",
			"roster: the release, the splits that are called off, and a count of each node's forgotten keys",
			"folder: chain.json, with the chain of rosters; roster: the round since which it has its archive",
			"operator's folder: the certifiers that wait for approval, in awaited.json; staged and receipts in place of pending",
			"roster: learners and the desired state, and no signature if the seats derived it",
			"certifier: the revocations of checkers' keys, in floors and in checkers.json",
			"certifier and checker: a series of witnesses and one of receipts for each shard in the stash",
			"leaves: version 3 of the manifest, with finer partitions, and runs that list their own blocks",
			"history: records of version 3, whose cuts are differences",
		},
	},
}
