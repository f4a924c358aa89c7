package cosign

import (
	"cmp"
	"errors"

	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/proof"
)

// lookUp signs a passage that leaves out some of the log's spends, if the tree shows that just those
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
	l.Run(func() error {
		entries, err := s.parse(p.From.Index, p.To.Index)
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
		})
		if err == nil && (added != p.Added || digest != p.Spends) {
			err = errors.New("this replica's tree does not show that they lose")
		}
		return err
	}, func(err error) {
		s.looksUp = nil
		if err != nil {
			s.env.Log.Warn("the leader leaves spends of the log out of a round", "leader", a.by, "round", p.Round, "error", err)
			return
		}
		s.sign(a)
	})
}

// parse runs in a job. It returns the entries after one index and up to another.
func (s *Signer) parse(after, upTo uint64) (entries []*ledger.Entry, err error) {
	for after < upTo {
		read, err := s.read(after, upTo)
		if err != nil {
			return nil, err
		}
		entries, after = append(entries, read...), after+uint64(len(read))
	}
	return entries, nil
}
