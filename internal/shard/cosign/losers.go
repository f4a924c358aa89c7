package cosign

import (
	"cmp"
	"errors"
	"maps"

	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/proof"
)

// lookUp signs a passage that leaves out some of the log's spends, if the tree and their signatures show that just those
// lose. A tree that is behind finds too few losers, never too many, and the leader asks again.
func (s *Signer) lookUp(a asked) {
	l, p := s.ledger(), a.Passage
	if l == s.looksUp || !l.Loaded() {
		return
	}
	view := l.View()
	if view.Span.First != p.From.First || view.Span.Last != p.From.Last || l.Round() >= p.Round {
		return
	}
	s.looksUp = l
	checked := maps.Clone(s.checked)
	maps.DeleteFunc(checked, func(index uint64, _ *ledger.Entry) bool { return index <= p.From.Index })
	l.Run(func() error {
		entries, stored, err := s.check(p.From.Index, p.To.Index, checked)
		added, digest := ledger.Winners(entries, p.Round, func(id proof.Hash) bool {
			if !view.Span.Has(id[0]) {
				return false
			}
			if clash, _ := view.Snapshot.Peek(id); !clash {
				return true
			}
			_, _, spent, failed := view.Snapshot.ReadAndProve(id)
			err = cmp.Or(err, failed)
			return !spent
		}, func(e *ledger.Entry) []byte { return stored[e.At.Index] })
		if err == nil && (added != p.Added || digest != p.Spends) {
			err = errors.New("this replica's tree does not show that they lose")
		}
		return err
	}, func(err error) {
		s.looksUp, s.checked = nil, checked
		if err != nil {
			s.env.Log.Warn("the leader leaves spends of the log out of a round", "leader", a.by, "round", p.Round, "error", err)
			return
		}
		s.sign(a)
	})
}

// check runs in a job. It returns the entries after one index and up to another, with their signatures checked, and their data by index.
func (s *Signer) check(after, upTo uint64, checked map[uint64]*ledger.Entry) (entries []*ledger.Entry, stored map[uint64][]byte, err error) {
	stored = map[uint64][]byte{}
	for after < upTo {
		read, err := s.readStored(after, upTo)
		if err != nil {
			return nil, nil, err
		}
		for _, raw := range read {
			if checked[raw.Index] == nil {
				e, err := ledger.ParseEntry(raw.Position, raw.Data)
				if err != nil {
					return nil, nil, err
				}
				checked[raw.Index] = e.Checked(s.env.Network.ID, raw.Data)
			}
			entries, stored[raw.Index], after = append(entries, checked[raw.Index]), raw.Data, raw.Index
		}
	}
	return entries, stored, nil
}
