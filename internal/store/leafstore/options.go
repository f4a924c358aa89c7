package leafstore

import (
	"cmp"
	"fmt"
)

// Options tune a Store. A zero field takes its default.
type Options struct {
	// MemtableShare is how many stored leaves there are for each one in memory.
	// Bytes written an insert grow with its square root. Default 128.
	MemtableShare int
	// MinMemtable is how many leaves even a small store keeps in memory, at 74 bytes
	// each. Default 131,072.
	MinMemtable int
	// PartitionLeaves is the size at which a partition splits. A large store's split at
	// up to four times that, so that the manifest stays small. Default 262,144.
	PartitionLeaves int
	// BlockPages is the unit of allocation, in 4 KiB pages. It is fixed when the
	// store is made. Default and maximum 64.
	BlockPages int
	// LagRounds is how long a leaf may stay only in memory. Round trails Head by
	// at most a quarter more than this. As rounds grow, and so are slower to replay
	// after a restart, it shortens to as little as a sixteenth. Default 32.
	LagRounds int
	// Workers bounds the partitions that Maintain rewrites at once; FillFrom
	// and Open use Fillers. With one of each, the bytes stored depend only on the calls
	// made. Defaults 2 and 8.
	Workers, Fillers int
}

// Tiny makes a few hundred leaves exercise every part of the store, on the
// calling goroutine. It is for tests and simulations.
var Tiny = Options{MinMemtable: 24, PartitionLeaves: 96, BlockPages: 2, LagRounds: 4, Workers: 1, Fillers: 1}

// DefaultLagRounds suits rounds of one second.
const DefaultLagRounds = 32

const maxBlockPages = 64

func (o Options) withDefaults() (Options, error) {
	o.MemtableShare = cmp.Or(o.MemtableShare, 128)
	o.MinMemtable = cmp.Or(o.MinMemtable, 1<<17)
	o.PartitionLeaves = cmp.Or(o.PartitionLeaves, 1<<18)
	o.BlockPages = cmp.Or(o.BlockPages, maxBlockPages)
	o.LagRounds = cmp.Or(o.LagRounds, DefaultLagRounds)
	o.Workers = cmp.Or(o.Workers, 2)
	o.Fillers = cmp.Or(o.Fillers, 8)
	if min(o.MemtableShare, o.MinMemtable, o.PartitionLeaves, o.BlockPages, o.LagRounds, o.Workers, o.Fillers) < 0 ||
		o.BlockPages > maxBlockPages {
		return o, fmt.Errorf("leaf store options must be positive, with at most %d pages a block: %+v", maxBlockPages, o)
	}
	return o, nil
}
