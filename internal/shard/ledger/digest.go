package ledger

import (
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
	_, digest := Winners(entries, o.Round(), func(id proof.Hash) bool { return added[id] }, func(e *Entry) []byte {
		if !e.Marked() {
			return e.data
		}
		return l.stored(e) // on the loop, but only after a lie
	})
	return digest
}

// Winners returns the count and the attest.SpendsDigest of the leaves that entries add to a round:
// the first spend of each state that is free, if it is not known to be forged. It is slow, and needed only if some
// spend loses, which none does that an honest leader has logged. stored returns the data of an entry that has one.
func Winners(entries []*Entry, round uint64, free func(id proof.Hash) bool, stored func(*Entry) []byte) (added uint64, digest proof.Hash) {
	var digests []proof.Hash
	seen := map[proof.Hash]bool{}
	for _, e := range entries {
		if !e.Offers(round) {
			continue
		}
		wins, winners := make([]bool, len(e.Leaves)), 0
		for slot, leaf := range e.Leaves {
			if e.Forged(slot) {
				continue
			}
			if wins[slot] = !seen[leaf.ID] && free(leaf.ID); wins[slot] {
				winners++
			}
			seen[leaf.ID] = true
		}
		added += uint64(winners)
		if winners == len(wins) {
			digests = append(digests, e.Digest)
		} else if winners > 0 {
			var spends []byte
			for slot, spend := range SpendsOf(stored(e)).All() {
				if wins[slot] {
					spends = append(spends, spend...)
				}
			}
			digests = append(digests, attest.EntryDigest(spends))
		}
	}
	return added, attest.SpendsDigest(digests)
}
