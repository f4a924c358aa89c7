package proof

import (
	"crypto/sha256"
	"math/bits"
	"slices"
)

// The history tree is RFC 6962's Merkle tree, whose entry r is the hash of
// round r's header. A header's History is the root over all earlier rounds. A
// frontier is the roots of that tree's perfect subtrees, largest first: one for
// each bit set in its size, and all that it takes to append.

// HistoryLeaf returns the history tree's leaf hash for a header's hash.
func HistoryLeaf(header Hash) Hash { return sha256.Sum256(append([]byte{0x00}, header[:]...)) }

// HistoryNode returns the hash of an inner node of the history tree.
func HistoryNode(left, right Hash) Hash { return hashPair(0x01, &left, &right) }

// HistoryRoot returns the root of the history tree with this frontier.
func HistoryRoot(frontier []Hash) Hash {
	if len(frontier) == 0 {
		return sha256.Sum256(nil)
	}
	root := frontier[len(frontier)-1]
	for _, left := range slices.Backward(frontier[:len(frontier)-1]) {
		root = HistoryNode(left, root)
	}
	return root
}

// ExtendHistory takes the frontier behind h.History and returns a new one that
// also covers h.
func ExtendHistory(frontier []Hash, h Header) []Hash {
	hash, keep := HistoryLeaf(h.Hash()), len(frontier)
	for range bits.TrailingZeros64(^h.Round) {
		keep--
		hash = HistoryNode(frontier[keep], hash)
	}
	return append(frontier[:keep:keep], hash)
}

// MaxConsistencySize bounds a consistency proof's binary form.
const MaxConsistencySize = HeaderSize + MaxCheckpointSize + 1 + maxHistoryPath*HashSize

const maxHistoryPath = 64

// Consistency is the short proof that round To descends from round From,
// through steps that the committee checked to be insert-only.
type Consistency struct {
	From Header
	To   Checkpoint
	Path []Hash // RFC 6962 audit path of From in To.History, leaf first; empty if the rounds are equal

	// HistoryPath leads from To to the handover that ended its epoch, if that is
	// finished. A proof file holds it beside the binary form, which does not.
	HistoryPath []Hash
}

// Append appends the binary form.
func (c Consistency) Append(dst []byte) []byte {
	dst = append(c.To.Append(c.From.Append(dst)), byte(len(c.Path)))
	for _, hash := range c.Path {
		dst = append(dst, hash[:]...)
	}
	return dst
}

// ParseConsistency reads the binary form. It verifies nothing.
func ParseConsistency(b []byte) (Consistency, error) {
	if err := checkVersion("header", b); err != nil {
		return Consistency{}, err
	}
	r := reader{rest: b}
	c := Consistency{From: r.header()}
	var err error
	c.To, err = r.checkpoint()
	if err != nil {
		return Consistency{}, err
	}
	count := r.byte()
	if count > maxHistoryPath {
		return Consistency{}, invalid("consistency proof: a path of %d hashes, at most %d are possible", count, maxHistoryPath)
	}
	for range count {
		c.Path = append(c.Path, r.hash())
	}
	return c, r.finish("consistency proof")
}

// VerifyConsistency checks To as VerifyWithPath does, and that it descends from
// From. The caller checks that these are the rounds that it asked about.
func (v *Verifier) VerifyConsistency(c Consistency) error {
	if err := v.checkConsistency(c); err != nil {
		return err
	}
	return v.CheckTrusted(c.To, c.HistoryPath)
}

// checkConsistency checks all but whether To's signers are still to be trusted.
func (v *Verifier) checkConsistency(c Consistency) error {
	to, err := v.VerifyVotes(c.To)
	if err != nil {
		return err
	}
	if c.From.Network != v.genesis.Network || c.From.Round == 0 && c.From != v.genesis {
		return invalid("consistency proof: round %d is not from this network", c.From.Round)
	}
	return to.Descends(c.From, c.Path)
}

// Descends checks that from is this round's header, or an ancestor of it.
func (c *Certified) Descends(from Header, path []Hash) error {
	return descends(c.Header(), from, path)
}

func descends(to, from Header, path []Hash) error {
	if from == to && len(path) == 0 {
		return nil
	}
	if from.Round >= to.Round {
		return invalid("consistency proof: round %d does not come before round %d", from.Round, to.Round)
	}
	// The path has a hash for each level below the one where the paths of from
	// and of the last entry part, and above it one for each left sibling.
	index := from.Round
	parted := bits.Len64(index ^ (to.Round - 1))
	if want := parted + bits.OnesCount64(index>>parted); len(path) != want {
		return invalid("consistency proof: a path of %d hashes, want %d", len(path), want)
	}
	hash := HistoryLeaf(from.Hash())
	var earlier []Hash // the left siblings are exactly from's own frontier
	for level, sibling := range path {
		if level < parted && index>>level&1 == 0 {
			hash = HistoryNode(hash, sibling)
		} else {
			hash = HistoryNode(sibling, hash)
			earlier = append(earlier, sibling)
		}
	}
	slices.Reverse(earlier)
	if hash != to.History || HistoryRoot(earlier) != from.History {
		return invalid("consistency proof: round %d does not descend from this round %d", to.Round, from.Round)
	}
	return nil
}
