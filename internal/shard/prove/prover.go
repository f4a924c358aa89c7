// Package prove serves certified state: the proofs of spends and lookups, and
// pages of leaves. It proves only from a ledger's views, so nothing speculative can reach a proof.
package prove

import (
	"errors"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/shard/answer"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/proof"
)

// Ledger is the certified side of a ledger.Ledger.
type Ledger interface {
	Loaded() bool
	Standing() ledger.Standing
	Lagging() bool
	Born() bool
	Busy() bool
	Leads() bool
	Round() uint64
	View() ledger.View
	Applied() chain.Round
	Tail() []*ledger.Entry // only to say that a state is pending
	End() uint64           // the same
	Opened() bool
	Store() *leafstore.Store
	Subscribe(func(ledger.Applied))

	Run(work func() error, done func(error))
	After(time.Duration, func())
	Fail(error)
	NoteFailedRead(error)
}

// Config is what a Prover stands on.
type Config struct {
	Ledger Ledger
	Outlet *answer.Outlet
	// Round reads a certified round, in a job.
	Round func(number uint64) (chain.Round, error)
	// Announce tells the gateways which round is applied.
	Announce func()
	// Distance is the round trip to five seats, which stands for that between sites.
	Distance func() time.Duration
}

// Prover answers from one ledger, and lives as long as it does.
type Prover struct {
	env    loop.Env
	cfg    Config
	ledger Ledger

	deliveries deliveries
	lookups    int // being proved or parked
	parked     []parkedLookup
	pending    pendingStates
	inDemand   bool // a lookup has come since the last round
	reads      [purposes]readQueue
	scans      int      // pages being read
	copies     []func() // each serves a page that waits for its turn
}

// New returns the prover of a ledger.
func New(env loop.Env, cfg Config) *Prover {
	p := &Prover{env: env, cfg: cfg, ledger: cfg.Ledger}
	p.ledger.Subscribe(func(ledger.Applied) { p.applied() })
	return p
}

// prove answers asks from the newest applied round: from memory in one job, and
// through the queue of reads where memory is not enough.
func (p *Prover) prove(asks []answer.Ask, done func()) {
	if !p.ledger.Loaded() {
		return
	}
	view := p.ledger.View()
	var stale, unread []answer.Ask
	p.ledger.Run(func() error {
		out := p.cfg.Outlet.Replies()
		defer out.Send()
		for batch, a := range tree.Proving(view.Snapshot, asks, func(a *answer.Ask) *proof.Hash { return &a.ID }) {
			_, err := out.Prove(view, a, batch)
			switch {
			case errors.Is(err, tree.ErrStale):
				stale = append(stale, a)
			case errors.Is(err, tree.ErrNeedsRead):
				unread = append(unread, a)
			case err != nil:
				return err
			}
		}
		return nil
	}, func(err error) {
		if err != nil {
			p.ledger.Fail(err)
			return
		}
		p.proveFromDisk(unread...)
		if len(stale) > 0 {
			p.ledger.After(time.Millisecond, func() { p.prove(stale, done) })
			return
		}
		done()
	})
}

func (p *Prover) proveFromDisk(asks ...answer.Ask) {
	out := p.cfg.Outlet.Replies()
	for _, a := range asks {
		purpose := forSpends
		if a.Purpose == answer.Lookup && !a.Owed {
			purpose = forLookups
		}
		queued := p.read(purpose, read{a.ID, func(v ledger.View, batch *tree.Batch, out *answer.Replies) error {
			_, err := out.Prove(v, a, batch)
			return err
		}, func(err error) {
			if errors.Is(err, tree.ErrStale) {
				p.proveFromDisk(a)
			}
		}})
		switch {
		case queued:
		case a.Purpose == answer.Lookup:
			out.Refuse(a.Origin, wire.Overloaded)
		default:
			out.GiveUp(a)
		}
	}
	out.Send()
}
