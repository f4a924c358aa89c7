package ledger

import (
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// Old rounds are stored without their subtree roots. A replica that is that far
// behind usually copies a later tree from a peer. But if its whole shard was down
// for days, no peer has one, and it must go through those rounds itself.
//
// It then takes its own roots on trust, until the first round that has them
// checks every subtree. A thin round is never loaded or applied while it is the
// newest stored. So a ledger that stands on one is always behind, and its
// View makes no proof.

// unchecked returns roots that stand in for a thin round's. Only the span's mean anything.
func unchecked(span Span, root func(subtree uint8) proof.Hash) *proof.Roots {
	roots := new(proof.Roots)
	for subtree := range span.Subtrees {
		roots[subtree] = root(subtree)
	}
	return roots
}

// TrustStore gives a thin round the roots that the stored leaves have, for Load.
func (l *Ledger) TrustStore(round chain.Round, done func(chain.Round, error)) {
	span := l.SpanIn(round)
	l.Run(func() (err error) {
		round.Roots = unchecked(span, func(subtree uint8) (root proof.Hash) {
			if err == nil {
				root, _, err = l.storedRoot(subtree, round.Header.Round)
			}
			return root
		})
		return err
	}, func(err error) { done(round, err) })
}
