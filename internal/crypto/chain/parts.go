package chain

import (
	"errors"
	"math/bits"

	"keelstone.example/keelstone/proof"
)

// Parts is a round in binary form: the checkpoint; the cut; the frontier, and then the next
// committee if the header names one; and the subtree roots, or nothing if the round is thin.
type Parts [4][]byte

// Parts returns the round's binary form.
func (r Round) Parts() Parts {
	hashes := make([]byte, 0, len(r.Frontier)*proof.HashSize)
	for _, hash := range r.Frontier {
		hashes = append(hashes, hash[:]...)
	}
	if r.Next != nil {
		hashes = r.Next.Append(hashes)
	}
	var roots []byte
	if !r.Thin() {
		roots, _ = r.Roots.MarshalBinary() // cannot fail
	}
	return Parts{r.Checkpoint().Append(nil), r.Cut.Append(nil), hashes, roots}
}

// Parse returns the round. It verifies nothing.
func (p Parts) Parse() (r Round, err error) {
	c, err := proof.ParseCheckpoint(p[0])
	if err != nil {
		return r, err
	}
	r.Header, r.Certificate = c.Header, c.Certificate
	if r.Cut, err = proof.ParseCut(p[1]); err != nil {
		return r, err
	}
	frontier, keys := bits.OnesCount64(c.Round), 0
	if !c.NextCommittee.IsZero() {
		r.Next, keys = new(proof.Committee), proof.CommitteeSize
	}
	if len(p[2]) != (frontier+keys)*proof.HashSize {
		return r, errors.New("a round's frontier or next committee does not fit its header")
	}
	r.Frontier = make([]proof.Hash, frontier)
	for i := range frontier {
		r.Frontier[i] = proof.Hash(p[2][i*proof.HashSize:])
	}
	for i := range keys {
		r.Next[i] = proof.PublicKey(p[2][(frontier+i)*proof.HashSize:])
	}
	if len(p[3]) > 0 {
		r.Roots = new(proof.Roots)
		err = r.Roots.UnmarshalBinary(p[3])
	}
	return r, err
}
