package restore

import (
	"context"
	"errors"
	"slices"

	"keelstone.example/keelstone/internal/shard/fetch"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// scratchDir holds the leaves since the bases, while they are sorted.
const scratchDir = "restoring"

// Source is one ledger's recovery.Source. What the archive cannot give, it asks of peers.
type Source struct {
	*fetch.Fetcher
	restorer *Restorer
	ledger   *ledger.Ledger
}

// Source returns the source of leaves for a ledger that has these peers.
func (r *Restorer) Source(l *ledger.Ledger, peers *fetch.Fetcher) *Source {
	return &Source{peers, r, l}
}

// Fetch implements recovery.Source.
func (s *Source) Fetch(span ledger.Span, wants []*fetch.Want, done func(error)) {
	if !s.restorer.needed(proof.Cut{proof.ShardCut(span)}) {
		s.Fetcher.Fetch(span, wants, done)
		return
	}
	s.restore(wants, nil, func(left []*fetch.Want) { s.Fetcher.Fetch(span, left, done) })
}

// restore takes the wants one range at a time: the shard's own, and then any that it
// has ceded, which are seldom still wanted by then. done gets those that are left for peers.
func (s *Source) restore(wants, left []*fetch.Want, done func([]*fetch.Want)) {
	wants = slices.DeleteFunc(wants, func(w *fetch.Want) bool { return w.Needless != nil && w.Needless() })
	if len(wants) == 0 {
		done(left)
		return
	}
	count := 1
	for count < len(wants) && follows(wants[count], wants[count-1]) {
		count++
	}
	env, store := s.restorer.env, s.ledger.Store()
	first, last, place, began := wants[0], wants[count-1], env.Roster().Archive, env.Elapsed()
	env.Log.Info("restoring leaves", "round", first.To, "first", first.Subtree, "last", last.Subtree, "archive", place)
	s.ledger.Run(func() error { return s.restorer.fill(store, place, first, last.Subtree) }, func(err error) {
		if err != nil {
			env.Log.Warn("cannot restore leaves; asking peers, and then trying again", "error", err)
		} else {
			env.Log.Info("restored leaves", "took", env.Elapsed()-began)
		}
		for _, w := range wants[:count] {
			if have, held := store.Head(w.Subtree); !held || have < w.To {
				left = append(left, w)
			}
		}
		s.restore(wants[count:], left, done)
	})
}

// follows reports whether w is for the same rounds as before, and the next subtree.
func follows(w, before *fetch.Want) bool {
	return w.From == before.From && w.To == before.To && int(w.Subtree) == int(before.Subtree)+1
}

// fill runs in a job. It gives the store what first wants, and the same for the subtrees up to last.
func (r *Restorer) fill(store *leafstore.Store, place string, first *fetch.Want, last uint8) (err error) {
	round, err := r.cfg.Rounds.Get(first.To)
	if err != nil {
		return err
	}
	want := archive.Want{Round: round.Block, First: first.Subtree, Last: last, Shape: r.env.Shape, Genesis: genesis.Of(r.env.Network)}
	if first.From > 0 { // from a backup, or an attempt that was cut short
		held, err := r.cfg.Rounds.Get(first.From - 1)
		if err != nil {
			return err
		}
		want.Held = &archive.Held{Round: held.Block, Store: store}
		if want.Unarchived, err = LockedAccounts(r.env.FS); err != nil {
			return err
		}
	}
	want.Scratch, err = disk.Sub(r.env.FS, scratchDir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, empty(want.Scratch)) }()
	ctx := context.Background() // the bucket bounds each call
	a, err := r.open(ctx, place)
	if err != nil && want.Held == nil { // what is held may be enough
		return err
	}
	source, err := a.Source(ctx, want)
	if err != nil {
		return err
	}
	err = source.Fill(store)
	if damage := source.Damage(); err == nil && len(damage) > 0 {
		r.env.Log.Warn("restored leaves past damage in the archive", "objects", len(damage), "first", damage[0])
	}
	return err
}

func empty(files disk.FS) error {
	names, err := files.List(".")
	for _, name := range names {
		err = errors.Join(err, files.Remove(name))
	}
	return err
}
