package check

import (
	"math/bits"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/proof"
)

// sources is the entries that a build's leaves come from, by their digests. An attestation
// names the leaves entry by entry, so that a follower can compare them with its log.
// Spends that are not used count for nothing: any replica can send an entry.
type sources map[proof.Hash]*source

type source struct {
	entry *entry // nil once all its spends are used
	used  slots
}

// slots has a bit for each spend of an entry.
type slots [(wire.MaxEntrySpends + 63) / 64]uint64

func (s *slots) has(slot int) bool { return s[slot/64]>>(slot%64)&1 != 0 }

// slotsUsed is for a job. It returns the slots that a sound part uses of each of its entries.
func slotsUsed(m *wire.SlicePart, entries []*entry) []slots {
	used := make([]slots, len(entries))
	for i := range len(m.Refs) / wire.RefSize {
		index, slot := m.Ref(i)
		used[index-m.Base][slot/64] |= 1 << (slot % 64)
	}
	return used
}

// add takes the entries of a part that has passed its check.
func (s sources) add(entries []*entry, used []slots) {
	for i, e := range entries {
		if e == nil {
			continue
		}
		if s[e.digest] == nil {
			s[e.digest] = &source{entry: e}
		}
		from, count := s[e.digest], 0
		for word := range from.used {
			from.used[word] |= used[i][word]
			count += bits.OnesCount64(from.used[word])
		}
		if count == e.count {
			from.entry = nil
		}
	}
}

func (s sources) digest() proof.Hash {
	digests := make([]proof.Hash, 0, len(s))
	for digest, from := range s {
		if from.entry != nil {
			digest = from.entry.digestOf(from.used.has)
		}
		digests = append(digests, digest)
	}
	return attest.SpendsDigest(digests)
}
