// Package hashbatch computes the state tree's hashes many at a time.
//
// A walk over the tree records the hashes it wants in a Plan and gets a Ref for
// each. Run then computes them in waves whose members do not depend on each
// other: leaves, each step of all chains, buckets, and each level of nodes from
// the deepest up. On processors with AVX-512 a wave is hashed sixteen messages
// at a time, with the SHA extensions two, and elsewhere by crypto/sha256. The results are
// exactly those of package proof's LeafHash, ChainHash, BucketHash and NodeHash.
package hashbatch

import (
	"encoding/binary"
	"slices"

	"keelstone.example/keelstone/proof"
)

const (
	blockSize   = 64
	minPadding  = 9 // 0x80 and the length
	leafBlocks  = 2
	leafMessage = 1 + proof.LeafSize
	maxBlocks   = (2 + proof.MaxCapacity*proof.TagSize + proof.HashSize + minPadding + blockSize - 1) / blockSize

	// Leaves depend on nothing, so they are hashed while still in the first cache.
	leafWave = 64
)

// Ref names a hash in a Plan, until Reset.
type Ref uint32

// Zero is the hash of all zeros, with which a chain starts.
const Zero Ref = 0

// firstFree follows Zero, and a spare for the results of idle lanes.
const firstFree Ref = 2

// pair asks for hashes[out] = H(tag, hashes[left], hashes[right]).
type pair struct{ out, left, right Ref }

// messages are padded SHA-256 inputs with the same number of blocks.
type messages struct {
	padded []byte
	outs   []Ref
}

// hole is where a bucket's message waits for its chain.
type hole struct {
	offset int
	chain  Ref
}

// Plan is a set of hashes to compute. Call Reset before its first use. It
// keeps its memory from one use to the next, and is for one goroutine.
type Plan struct {
	hashes  []proof.Hash
	leaves  messages
	chains  [][]pair // by step
	buckets [maxBlocks]messages
	holes   [maxBlocks][]hole
	nodes   [][]pair // by depth
}

// Reset forgets every Ref.
func (p *Plan) Reset() {
	p.hashes = append(p.hashes[:0], make([]proof.Hash, firstFree)...)
	p.forgetWork()
}

func (p *Plan) forgetWork() {
	p.leaves.reset()
	for i := range p.buckets {
		p.buckets[i].reset()
		p.holes[i] = p.holes[i][:0]
	}
	p.chains, p.nodes = p.chains[:0], p.nodes[:0]
}

// Size is the number of hashes that the plan has room for.
func (p *Plan) Size() int { return cap(p.hashes) }

// Len is the number of hashes that it holds.
func (p *Plan) Len() int { return len(p.hashes) }

// Hash returns a result of Run, or a known hash.
func (p *Plan) Hash(r Ref) *proof.Hash { return &p.hashes[r] }

// Known adds a hash that needs no computing.
func (p *Plan) Known(h *proof.Hash) Ref {
	r := p.reserve()
	p.hashes[r] = *h
	return r
}

func (p *Plan) reserve() Ref {
	n := len(p.hashes)
	if n == cap(p.hashes) {
		p.hashes = slices.Grow(p.hashes, 1)
	}
	p.hashes = p.hashes[:n+1]
	return Ref(n)
}

// Leaf asks for a leaf's hash.
func (p *Plan) Leaf(leaf *proof.Leaf) Ref {
	if len(p.leaves.outs) == leafWave {
		hashMessages(p.hashes, &p.leaves, leafBlocks)
		p.leaves.reset()
	}
	out := p.reserve()
	m := (*[leafBlocks * blockSize]byte)(p.leaves.add(out, leafMessage, leafBlocks))
	m[0] = proof.LeafTag
	*(*proof.Hash)(m[1:]) = leaf.ID
	*(*proof.Hash)(m[1+proof.HashSize:]) = leaf.Payload
	binary.BigEndian.PutUint64(m[1+2*proof.HashSize:], leaf.Round)
	return out
}

// Chain asks for a chain extended by a leaf's hash. previous is known, or came
// from Chain with a lower step.
func (p *Plan) Chain(step int, previous, leaf Ref) Ref {
	return p.addPair(&p.chains, step, previous, leaf)
}

// Bucket asks for a bucket's hash. It copies tags.
func (p *Plan) Bucket(tags []byte, chain Ref) Ref {
	length := 2 + len(tags) + proof.HashSize
	class := (length + minPadding - 1) / blockSize
	out, wave := p.reserve(), &p.buckets[class]
	p.holes[class] = append(p.holes[class], hole{len(wave.padded) + 2 + len(tags), chain})
	m := wave.add(out, length, class+1)
	m[0], m[1] = proof.BucketTag, byte(len(tags)/proof.TagSize)
	copy(m[2:], tags)
	return out
}

// Node asks for a node's hash. A child that came from Node had a greater depth.
func (p *Plan) Node(depth int, left, right Ref) Ref {
	return p.addPair(&p.nodes, depth, left, right)
}

func (p *Plan) addPair(waves *[][]pair, wave int, left, right Ref) Ref {
	if wave >= len(*waves) {
		addWaves(waves, wave)
	}
	// The assembly trusts these indexes.
	_, _ = &p.hashes[left], &p.hashes[right]
	out, jobs := p.reserve(), &(*waves)[wave]
	*jobs = append(*jobs, pair{out, left, right})
	return out
}

// addWaves adds empty waves up to the last, in the memory that they had before.
func addWaves(waves *[][]pair, last int) {
	for n := len(*waves); n <= last; n++ {
		*waves = slices.Grow(*waves, 1)[:n+1]
		(*waves)[n] = (*waves)[n][:0]
	}
}

// Run computes everything asked for so far. Refs stay valid.
func (p *Plan) Run() {
	hashMessages(p.hashes, &p.leaves, leafBlocks)
	for _, wave := range p.chains {
		hashPairs(p.hashes, proof.ChainTag, wave)
	}
	for class := range p.buckets {
		wave := &p.buckets[class]
		for _, h := range p.holes[class] {
			*(*proof.Hash)(wave.padded[h.offset:]) = p.hashes[h.chain]
		}
		hashMessages(p.hashes, wave, class+1)
	}
	for _, wave := range slices.Backward(p.nodes) {
		hashPairs(p.hashes, proof.NodeTag, wave)
	}
	p.forgetWork()
}

func (m *messages) reset() { m.padded, m.outs = m.padded[:0], m.outs[:0] }

// add returns room for a message of the given length, with its padding in place.
func (m *messages) add(out Ref, length, blocks int) []byte {
	start, size := len(m.padded), blocks*blockSize
	if start+size > cap(m.padded) {
		m.padded = slices.Grow(m.padded, size)
	}
	m.padded = m.padded[:start+size]
	m.outs = append(m.outs, out)
	b := m.padded[start:]
	clear(b[length:])
	b[length] = 0x80
	binary.BigEndian.PutUint64(b[size-8:], uint64(length)*8)
	return b
}
