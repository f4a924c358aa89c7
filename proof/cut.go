package proof

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
)

// Position names an entry in a shard's log.
type Position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// Compare orders positions by term and then index.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// ShardCut says that a shard owns subtrees First to Last, and that a round
// covers its log up to Position.
type ShardCut struct {
	Shard uint16 `json:"shard"`
	First uint8  `json:"first"`
	Last  uint8  `json:"last"`
	Position
}

// Cut has one entry a shard, sorted by First, and covers every subtree once.
type Cut []ShardCut

const shardCutSize = 2 + 1 + 1 + 8 + 8

// EvenCut returns a genesis cut that shares the subtrees among 1 to 256 shards.
func EvenCut(shards int) Cut {
	cut := make(Cut, shards)
	for i := range cut {
		cut[i] = ShardCut{Shard: uint16(i), First: uint8(i * Subtrees / shards), Last: uint8((i+1)*Subtrees/shards - 1)}
	}
	return cut
}

// Check reports a gap, an overlap or a shard that is named twice.
func (c Cut) Check() error {
	next, seen := 0, [1 << 16 / 64]uint64{} // a bit for each shard
	for _, s := range c {
		word, bit := &seen[s.Shard/64], uint64(1)<<(s.Shard%64)
		if int(s.First) != next || s.Last < s.First {
			return invalid("cut: shard %d owns subtrees %d to %d, want a range from %d", s.Shard, s.First, s.Last, next)
		}
		if *word&bit != 0 {
			return invalid("cut: shard %d is named twice", s.Shard)
		}
		next, *word = int(s.Last)+1, *word|bit
	}
	if next != Subtrees {
		return invalid("cut: no shard owns subtree %d", next)
	}
	return nil
}

// Of returns a shard's entry.
func (c Cut) Of(shard uint16) (ShardCut, bool) {
	for _, s := range c {
		if s.Shard == shard {
			return s, true
		}
	}
	return ShardCut{}, false
}

// Owner returns the entry of the shard that owns IDs starting with id0. The
// cut must have passed Check.
func (c Cut) Owner(id0 byte) ShardCut {
	for _, s := range c {
		if id0 <= s.Last {
			return s
		}
	}
	panic("proof: Owner called on a cut that does not cover every subtree")
}

// Append appends the binary form.
func (c Cut) Append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint16(dst, uint16(len(c)))
	for _, s := range c {
		dst = append(binary.BigEndian.AppendUint16(dst, s.Shard), s.First, s.Last)
		dst = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, s.Term), s.Index)
	}
	return dst
}

// Hash returns the value that a header holds.
func (c Cut) Hash() Hash {
	return sha256.Sum256(c.Append(append(make([]byte, 0, 3+len(c)*shardCutSize), CutTag)))
}

// ParseCut reads the binary form and checks it.
func ParseCut(b []byte) (Cut, error) {
	r := reader{rest: b}
	count := int(binary.BigEndian.Uint16(r.take(2)))
	if count > Subtrees {
		return nil, invalid("cut: %d shards, at most %d are possible", count, Subtrees)
	}
	cut := make(Cut, count)
	for i := range cut {
		cut[i] = ShardCut{binary.BigEndian.Uint16(r.take(2)), r.byte(), r.byte(), Position{r.uint64(), r.uint64()}}
	}
	if err := r.finish("cut"); err != nil {
		return nil, err
	}
	return cut, cut.Check()
}
