package wire

import "keelstone.example/keelstone/proof"

// Licence is a seat's word that a checker's key attests for it: in these subtrees,
// up to this round. Package attest signs and checks it.
type Licence struct {
	Seat      uint8
	Key       proof.PublicKey
	Subtrees  SubtreeSet
	Until     uint64
	Signature proof.Signature // by the seat's key
}

// Covers reports whether the licence extends to a range in a round.
func (l *Licence) Covers(round uint64, first, last uint8) bool {
	for subtree := int(first); subtree <= int(last); subtree++ {
		if l.Subtrees[subtree/8]&(1<<(subtree%8)) == 0 {
			return false
		}
	}
	return round <= l.Until
}

// SubtreeSet has a bit for each subtree, from the lowest bit of its first byte.
type SubtreeSet [proof.Subtrees / 8]byte

// Add adds a range.
func (s *SubtreeSet) Add(first, last uint8) {
	for subtree := int(first); subtree <= int(last); subtree++ {
		s[subtree/8] |= 1 << (subtree % 8)
	}
}
