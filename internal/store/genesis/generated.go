package genesis

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"

	"keelstone.example/keelstone/proof"
)

// Generated is a set of pseudo-random leaves that depends only on its two
// fields. The function is part of every generated network's root, so it can
// never change. It uses integers only, and is not cryptographic.
//
// The set is defined from the top down. Each node of the binary tree of IDs
// sends a binomially distributed number of its leaves to the left, until one is
// left. So the leaves come out in ID order with no sorting, and every prefix has
// as many as it would if the IDs were hashes.
type Generated struct {
	Leaves, Seed uint64
}

// node is the leaves numbered from first whose IDs start with depth bits of path.
type node struct {
	path         uint64 // in the high bits
	depth        int
	first, count uint64
}

// stream is the SplitMix64 generator.
type stream uint64

func (s *stream) next() uint64 {
	*s += 0x9e3779b97f4a7c15
	return mix(uint64(*s))
}

func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// generator is the key that all of a set's randomness comes from.
type generator uint64

func (g Generated) generator() generator {
	seed := stream(g.Seed)
	return generator(mix(seed.next() ^ g.Leaves))
}

// random returns a node's own stream. A one bit after the path tells apart the
// nodes along it.
func (g generator) random(n node) stream { return stream(mix(uint64(g) ^ (n.path | 1<<(63-n.depth)))) }

const (
	// Up to exactCount leaves each toss a coin. More follow the normal curve.
	exactCount = 512
	// From evenDepth on leaves are halved, so that 63 bits tell them all apart.
	evenDepth = 52
)

func (g generator) split(n node) (left, right node) {
	count := n.count / 2
	if random := g.random(n); n.depth < evenDepth && n.count <= exactCount {
		count = tosses(&random, n.count)
	} else if n.depth < evenDepth {
		count = nearHalf(&random, n.count)
	}
	return node{n.path, n.depth + 1, n.first, count},
		node{n.path | 1<<(63-n.depth), n.depth + 1, n.first + count, n.count - count}
}

// tosses counts the heads among n coins.
func tosses(random *stream, n uint64) (heads uint64) {
	for ; n > 64; n -= 64 {
		heads += uint64(bits.OnesCount64(random.next()))
	}
	return heads + uint64(bits.OnesCount64(random.next()>>(64-n)))
}

// nearHalf approximates tosses for a large n.
func nearHalf(random *stream, n uint64) uint64 {
	// Twelve uniform 16-bit numbers add up to a bell curve of deviation 2^16.
	deviation := int64(-6 * 0xffff)
	for range 3 {
		r := random.next()
		deviation += int64(r&0xffff + r>>16&0xffff + r>>32&0xffff + r>>48)
	}
	// The square root is correctly rounded on every platform.
	root := int64(math.Sqrt(float64(n)))
	return n/2 + uint64((deviation*root+int64(n%2+1)<<16)>>17)
}

// fill makes the only leaf of a node.
func (g generator) fill(leaf *proof.Leaf, n node) {
	random := g.random(n)
	binary.BigEndian.PutUint64(leaf.ID[:], n.path|random.next()>>n.depth)
	for at := 8; at < len(leaf.ID); at += 8 {
		binary.BigEndian.PutUint64(leaf.ID[at:], random.next())
	}
	for at := 0; at < len(leaf.Payload); at += 8 {
		binary.BigEndian.PutUint64(leaf.Payload[at:], random.next())
	}
}

// Leaf returns the leaf with the i-th lowest ID. It panics unless i < Leaves.
func (g Generated) Leaf(i uint64) (leaf proof.Leaf) {
	if i >= g.Leaves {
		panic(fmt.Sprintf("genesis: there is no leaf %d among %d", i, g.Leaves))
	}
	gen, n := g.generator(), node{count: g.Leaves}
	for n.count > 1 || n.depth < subtreeDepth {
		left, right := gen.split(n)
		n = left
		if i >= right.first {
			n = right
		}
	}
	gen.fill(&leaf, n)
	return leaf
}

const (
	subtreeDepth = 8
	batchLeaves  = 4096
)

// Scan implements Source.
func (g Generated) Scan(subtree uint8, visit func([]proof.Leaf) error) error {
	gen, n := g.generator(), node{count: g.Leaves}
	for n.count > 0 && n.depth < subtreeDepth {
		left, right := gen.split(n)
		n = left
		if subtree>>(subtreeDepth-n.depth)&1 == 1 {
			n = right
		}
	}
	var batch []proof.Leaf
	return gen.scan(n, &batch, visit)
}

func (g generator) scan(n node, batch *[]proof.Leaf, visit func([]proof.Leaf) error) error {
	if n.count == 0 {
		return nil
	}
	if n.count > batchLeaves {
		left, right := g.split(n)
		if err := g.scan(left, batch, visit); err != nil {
			return err
		}
		return g.scan(right, batch, visit)
	}
	if uint64(cap(*batch)) < n.count {
		*batch = make([]proof.Leaf, n.count+n.count/8)
	}
	leaves := (*batch)[:n.count]
	clear(leaves)
	g.fillAll(leaves, n)
	return visit(leaves)
}

func (g generator) fillAll(leaves []proof.Leaf, n node) {
	for n.count > 1 {
		left, right := g.split(n)
		g.fillAll(leaves[:left.count], left)
		leaves, n = leaves[left.count:], right
	}
	if n.count == 1 {
		g.fill(&leaves[0], n)
	}
}
