package load

import (
	"context"
	"errors"
	"slices"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/shard/load/fetch"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// scratchDir holds the leaves since the bases, while they are sorted.
const scratchDir = "restoring"

// fromArchive is the archive, which `keelstone recover` has completed and checked.
// Only the new replicas of a restarted shard read leaves from it.
type fromArchive struct {
	env    loop.Env
	cfg    Config
	ledger *ledger.Ledger
}

func (s *fromArchive) supply(span ledger.Span, wants []*fetch.Want, done func([]*fetch.Want, error)) {
	if !s.env.Roster().NeedsArchive(s.cfg.Shard, proof.Cut{proof.ShardCut(span)}) {
		done(wants, nil)
		return
	}
	s.restore(wants, nil, func(left []*fetch.Want) { done(left, nil) })
}

// restore takes the wants one range at a time: the shard's own, and then any that it
// has ceded, which are seldom still wanted by then. done gets those that are left for peers.
func (s *fromArchive) restore(wants, left []*fetch.Want, done func([]*fetch.Want)) {
	wants = slices.DeleteFunc(wants, func(w *fetch.Want) bool { return w.Needless != nil && w.Needless() })
	if len(wants) == 0 {
		done(left)
		return
	}
	count := 1
	for count < len(wants) && follows(wants[count], wants[count-1]) {
		count++
	}
	env, store := s.env, s.ledger.Store()
	first, last, place, began := wants[0], wants[count-1], env.Roster().Archive, env.Elapsed()
	env.Log.Info("restoring leaves", "round", first.To, "first", first.Subtree, "last", last.Subtree, "archive", place)
	s.ledger.Run(func() error { return s.fill(store, place, first, last.Subtree) }, func(err error) {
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
func (s *fromArchive) fill(store *leafstore.Store, place string, first *fetch.Want, last uint8) (err error) {
	round, err := s.cfg.Rounds.Get(first.To)
	if err != nil {
		return err
	}
	want := archive.Want{Round: round.Block, First: first.Subtree, Last: last, Shape: s.env.Shape, Genesis: genesis.Of(s.env.Network)}
	if first.From > 0 { // from a backup, or an attempt that was cut short
		held, err := s.cfg.Rounds.Get(first.From - 1)
		if err != nil {
			return err
		}
		want.Held = &archive.Held{Round: held.Block, Store: store}
		if want.Unarchived, err = LockedAccounts(s.env.FS); err != nil {
			return err
		}
	}
	want.Scratch, err = disk.Sub(s.env.FS, scratchDir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, empty(want.Scratch)) }()
	ctx := context.Background() // the bucket bounds each call
	a, err := s.cfg.Open.Patient(ctx, place, s.env.Network.ID)
	if err != nil && want.Held == nil { // what is held may be enough
		return err
	}
	source, err := a.Source(ctx, want)
	if err != nil {
		return err
	}
	err = source.Fill(store)
	if damage := source.Damage(); err == nil && len(damage) > 0 {
		s.env.Log.Warn("restored leaves past damage in the archive", "objects", len(damage), "first", damage[0])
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
