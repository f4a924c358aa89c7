package ledger

import (
	"slices"

	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/proof"
)

// SpendsDigest returns the attest.SpendsDigest of an overlay that stands on the cut at an index.
func (l *Ledger) SpendsDigest(o *Overlay, after uint64) proof.Hash {
	entries, offered := l.Between(after, o.Cut.Index), 0
	var digests []proof.Hash
	for _, e := range entries {
		if e.Offers(o.Round()) {
			digests, offered = append(digests, e.Digest), offered+len(e.Leaves)
		}
	}
	if offered == len(o.Leaves()) {
		return attest.SpendsDigest(digests)
	}
	added := map[proof.Hash]bool{}
	for _, leaf := range o.Leaves() {
		added[leaf.ID] = true
	}
	_, digest := Winners(entries, o.Round(), func(id proof.Hash) bool { return added[id] })
	return digest
}

// Winners returns the count and the attest.SpendsDigest of the leaves that entries add to a round:
// the first spend of each state that is free. It is slow, and needed only if some spend loses,
// which none does that an honest leader has logged.
func Winners(entries []*Entry, round uint64, free func(id proof.Hash) bool) (added uint64, digest proof.Hash) {
	var digests []proof.Hash
	seen := map[proof.Hash]bool{}
	for _, e := range entries {
		if !e.Offers(round) {
			continue
		}
		var winners []proof.Leaf
		for _, leaf := range e.Leaves {
			if !seen[leaf.ID] && free(leaf.ID) {
				winners = append(winners, leaf)
			}
			seen[leaf.ID] = true
		}
		if len(winners) > 0 {
			added, digests = added+uint64(len(winners)), append(digests, attest.EntryDigest(slices.Values(winners)))
		}
	}
	return added, attest.SpendsDigest(digests)
}
