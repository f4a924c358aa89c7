package aggregator

import (
	"keelstone.example/keelstone/internal/chain"
	"keelstone.example/keelstone/internal/leafstore"
	"keelstone.example/keelstone/internal/loop"
	"keelstone.example/keelstone/internal/tree"
	"keelstone.example/keelstone/internal/wire"
	"keelstone.example/keelstone/proof"
)

// ledger is one loading of the shard's tree, with all the work in progress on
// it. To recover from anything, a replica retires its ledger and loads another.
type ledger struct {
	env   loop.Env
	store *leafstore.Store
	tree  *tree.Tree

	// These change together, when a certified round is applied.
	snap       *tree.Snapshot // nil until loaded
	applied    chain.Round
	checkpoint *proof.Checkpoint
	span       proof.ShardCut // our range and log position in applied

	tail     tail
	overlays []*overlay  // for the rounds after applied, each on the one before
	next     chain.Round // the certified round to apply next, once read
	building bool        // a job is forking the tree or reading next
	offered  uint64      // the newest round whose buckets the leader has sent
	offering bool        // a job is checking them

	upkeep upkeep
	gifts  gifts
	prover prover
	copy   *transfer
	source int // the turn of the peer that last sent a page
	scans  int

	jobs    int
	splits  int    // applied since the tree was loaded
	earlier int    // jobs that began before the last of those
	retired func() // runs once the last job is done
}

// overlay is a round that is built but not applied. It is a function of its
// parent, its round and its cut, so those identify it, never the round alone.
type overlay struct {
	*tree.Overlay
	cut   proof.Position
	split *wire.Split // if its entries split the shard
	slice *slice      // if we propose it
}

// open reports whether the overlay is of a slice that has more steps to come.
func (o *overlay) open() bool { return o.slice != nil && o.slice.label.More }

// draft returns the top overlay if it is open.
func (l *ledger) draft() *overlay {
	if n := len(l.overlays); n > 0 && l.overlays[n-1].open() {
		return l.overlays[n-1]
	}
	return nil
}

func (l *ledger) loaded() bool  { return l.snap != nil }
func (l *ledger) round() uint64 { return l.applied.Header.Round }

// owns reports whether the ledger can prove IDs with this first byte.
func (l *ledger) owns(subtree uint8) bool { return l.loaded() && within(l.span, subtree) }

func (l *ledger) setApplied(snap *tree.Snapshot, round chain.Round, span proof.ShardCut) {
	l.snap, l.applied, l.checkpoint, l.span = snap, round, new(round.Checkpoint()), span
}

// run starts a job that uses the tree or the store. done is skipped if the
// ledger has been retired meanwhile.
func (l *ledger) run(work func() error, done func(error)) {
	if l.retired != nil {
		return
	}
	l.jobs++
	splits := l.splits
	var err error
	l.env.Go(func() { err = work() }, func() {
		if l.jobs--; splits != l.splits {
			l.earlier--
		}
		switch {
		case l.retired == nil:
			done(err)
		case l.jobs == 0:
			l.retired()
		}
	})
}

// retire takes the ledger out of service, and calls idle once no job uses it.
func (l *ledger) retire(idle func()) {
	l.snap, l.copy, l.retired = nil, nil, idle
	if l.jobs == 0 {
		idle()
	}
}
