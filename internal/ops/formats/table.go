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

// table lists the formats that this program runs on, oldest first. Data from before the
// first names no format, and rises to the first when it is opened.
var table = []Format{
	{
		Number: 6,
		Adds: []string{
			"data: an empty file names the format",

			"archive: packs, and after a prune, version 2 in its label",

			"certifier: version 3 of the ballot, which names the sequencer, and the files kept.sizes and witnessed",

			"replica: the sequencer's record, in a file of its own on each candidate",

			"roster: sites, and the release",

			"log: each batch is written twice",

			"leaves: version 3 of the manifest, with finer partitions, and runs that list their own blocks",

			"history: a split's subtree roots, in roots.splits",
			"history: records of version 3, whose cuts are differences",
		},
	},
}
