// Command storage measures the leaf store and the tree beside Pebble. It is a
// module of its own so that the product does not depend on Pebble. It runs on
// Linux, where the kernel counts the bytes that a process reads and writes.
//
//	go run . -engine store -leaves 20000000 -rounds 60 -dir /var/tmp
//
// A replica with two subtrees of a 100-billion-leaf tree, which takes 57 GB of disk:
//
//	go run . -engine replica -leaves 100000000000 -subtrees 2 -batch 1280000 -rounds 1600 -window 200 -dir /var/tmp
//
// Every engine starts from the same generated leaves and gets the same rounds.
// The classic engine stays under a 2 GiB cap only with MALLOC_ARENA_MAX=2.
// A run that is killed leaves its storage-* folder behind in -dir.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/sys/cgroup"
	"keelstone.example/keelstone/proof"
)

type config struct {
	engine, dir           string
	leaves                uint64
	rounds, batch, window int
	pace, limit           time.Duration
	capMiB                int64
	subtrees, idle        int
	probe, log, uneven    bool
	unstored              bool
	store                 leafstore.Options
}

// An engine stores rounds of leaves.
type engine interface {
	load(genesis.Generated) error
	// insert adds a round, sorted by ID. It may keep the slice.
	insert(round uint64, leaves []proof.Leaf) error
	// status describes its use of memory and disk.
	status() string
	close() error
}

// A leafReader is an engine that serves the tree's reads.
type leafReader interface {
	// settle waits for background work, whose reads would be counted otherwise.
	settle()
	readBucket(prefix proof.Hash, bits int, round uint64, dst []proof.Leaf) ([]proof.Leaf, error)
	scan(subtree uint8, round uint64, visit func([]proof.Leaf) error) error
}

var engines = map[string]func(config) (engine, error){
	"store":          openStore,
	"pebble":         openPebbleLeaves,
	"tree":           func(c config) (engine, error) { return openTree(c) },
	"replica":        openReplica,
	"classic":        func(c config) (engine, error) { return openClassic(c, true) },
	"classic-leaves": func(c config) (engine, error) { return openClassic(c, false) },
}

func main() {
	var c config
	flag.StringVar(&c.engine, "engine", "store", "store or pebble (leaves only); tree, classic or classic-leaves (Merkle trees); replica (the tree with its outline, and a restart)")
	flag.StringVar(&c.dir, "dir", os.TempDir(), "where to make, and afterwards remove, a folder of data")
	flag.Uint64Var(&c.leaves, "leaves", 20_000_000, "leaves to start with")
	flag.IntVar(&c.rounds, "rounds", 60, "rounds to insert")
	flag.IntVar(&c.batch, "batch", 150_000, "inserts a round")
	flag.IntVar(&c.subtrees, "subtrees", 256, "be the shard that has this many subtrees' share of -leaves and -batch (store, tree and replica)")
	flag.BoolVar(&c.unstored, "unstored", false, "compute the first -leaves whenever they are read, so that only memory limits the size (tree and replica)")
	flag.IntVar(&c.idle, "idle", 0, "empty rounds before those that are measured")
	flag.BoolVar(&c.uneven, "uneven", false, "draw each round from half to one and a half times -batch, and one in 50 at three times")
	flag.BoolVar(&c.log, "log", false, "also write each round's spends to a replica's log")
	flag.IntVar(&c.window, "window", 50, "rounds a line of output")
	flag.DurationVar(&c.pace, "pace", 0, "least time a round")
	flag.DurationVar(&c.limit, "limit", time.Hour, "start no round after this long")
	flag.Int64Var(&c.capMiB, "cap", 0, "cap on memory and page cache, in MiB, set by a control group")
	flag.IntVar(&c.store.MemtableShare, "share", 0, "the leaf store's MemtableShare")
	flag.IntVar(&c.store.MinMemtable, "memtable", 0, "the leaf store's MinMemtable")
	flag.IntVar(&c.store.PartitionLeaves, "partition", 0, "the leaf store's PartitionLeaves")
	flag.IntVar(&c.store.LagRounds, "lag", 0, "the leaf store's LagRounds")
	flag.BoolVar(&c.probe, "probe", false, "meanwhile, time small synced writes to another file, as a log or a certifier makes")
	flag.Parse()
	if err := run(c); err != nil {
		log.Fatal(err)
	}
}

func run(c config) (err error) {
	open, ok := engines[c.engine]
	if !ok {
		return fmt.Errorf("there is no engine %q; see -help", c.engine)
	}
	unsupported := c.subtrees < 256 && !slices.Contains([]string{"store", "tree", "replica"}, c.engine)
	if c.subtrees < 1 || c.subtrees > 256 || unsupported {
		return errors.New("-subtrees is from 1 to 256, and only the store, tree and replica engines take fewer than 256")
	}
	if c.capMiB > 0 {
		parent, ownErr := cgroup.Own()
		if ownErr != nil {
			return ownErr
		}
		name := fmt.Sprintf("keelstone-storage-%d", os.Getpid())
		if err := parent.Enter(name, c.capMiB<<20); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, parent.Leave(name)) }()
		// The rest is for the tree's base or Pebble's caches, which are off the heap.
		debug.SetMemoryLimit(c.capMiB << 20 * 2 / 5)
	}
	c.dir, err = os.MkdirTemp(c.dir, "storage-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(c.dir)) }()
	e, err := open(c)
	if err != nil {
		return err
	}
	return errors.Join(measure(c, e), e.close())
}
