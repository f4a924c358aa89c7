package proof

import "math"

// MaxStateProofSize bounds a state proof: the deepest path, and the largest
// bucket with every leaf shown.
const MaxStateProofSize = 2 + MaxDepth*HashSize + 1 + MaxCapacity*(TagSize+LeafSize)

// AppendStateProof appends the proof that id is spent or unspent:
//
//	version(1) depth(1) siblings(32 x depth) count(1) tags(2 x count) opening
//
// The opening starts at the first tag that equals id's, or after the last if
// none does. It is the chain up to there (left out if that covers no leaf), and
// then each later leaf: in full if its tag matches, else its hash.
//
// siblings run from the root down to the bucket. tags are the whole bucket's,
// as BucketHash takes them. tail is the bucket's last leaves in chain order, and
// chain covers those before it. tail must reach back to the first matching tag,
// and may reach further: the whole bucket with a zero chain will do. With no
// match, tail may be empty. It allocates nothing if dst has room.
func AppendStateProof(dst []byte, shape Shape, id Hash, siblings []Hash, tags []byte, chain Hash, tail []Leaf) []byte {
	dst = append(dst, Version, byte(len(siblings)))
	for i := range siblings {
		dst = append(dst, siblings[i][:]...)
	}
	count, tag := len(tags)/TagSize, shape.Tag(id)
	dst = append(append(dst, byte(count)), tags...)

	start := FindTag(tags, tag)
	hidden := len(tail) - (count - start)
	if hidden < 0 {
		panic("proof: the tail does not reach the first matching tag")
	}
	for _, leaf := range tail[:hidden] {
		chain = ChainHash(chain, LeafHash(leaf))
	}
	if start > 0 {
		dst = append(dst, chain[:]...)
	}
	for i, leaf := range tail[hidden:] {
		if tagAt(tags, start+i) == tag {
			dst = leaf.Append(dst)
		} else {
			hash := LeafHash(leaf)
			dst = append(dst, hash[:]...)
		}
	}
	return dst
}

// StateBucket returns the depth of the bucket that a verified state proof ends
// at, and the number of leaves in it.
func StateBucket(stateProof []byte) (depth, count int) {
	depth = int(stateProof[1])
	return depth, int(stateProof[2+depth*HashSize])
}

// Answer is what a state proof shows.
type Answer struct {
	ID      Hash
	Spent   bool
	Payload Hash   // the one bound, if spent
	Round   uint64 // when it was bound, if spent
	AsOf    uint64 // the round whose root the proof reaches
}

// State verifies a state proof against this round, and returns what it shows
// about id. It allocates nothing for each proof, unless it fails.
func (c *Certified) State(id Hash, stateProof []byte, fresh Freshness) (Answer, error) {
	header := &c.checkpoint.Header
	answer, err := verifyState(c.shape, header.Root, header.Round, &id, stateProof, &c.memo)
	if err == nil && !answer.Spent {
		err = c.CheckFresh(fresh)
	}
	if err != nil {
		return Answer{}, err
	}
	return answer, nil
}

// VerifyState verifies a state proof against a bare root, which the caller
// must have its own reason to trust. Clients use Certified.State.
func VerifyState(shape Shape, root Hash, round uint64, id Hash, stateProof []byte) (Answer, error) {
	return verifyState(shape, root, round, &id, stateProof, nil)
}

// SubtreeRoot returns the hash at TopDepth that a well-formed state proof leads to. It verifies nothing.
func SubtreeRoot(shape Shape, id Hash, stateProof []byte) (Hash, error) {
	_, bucket, siblings, err := readState(shape, math.MaxUint64, &id, stateProof)
	if err != nil {
		return Hash{}, err
	}
	return climb(&id, bucket, siblings, TopDepth), nil
}

func verifyState(shape Shape, root Hash, round uint64, id *Hash, stateProof []byte, memo *pathMemo) (Answer, error) {
	answer, bucket, siblings, err := readState(shape, round, id, stateProof)
	if err != nil {
		return Answer{}, err
	}
	if !memo.reaches(root, id, bucket, siblings) {
		return Answer{}, errWrongRoot
	}
	return answer, nil
}

// climb takes the hash at the end of siblings, and returns the hash at depth
// top on id's path.
func climb(id *Hash, hash Hash, siblings []byte, top int) Hash {
	for depth := len(siblings)/HashSize - 1; depth >= top; depth-- {
		sibling := (*Hash)(siblings[depth*HashSize:])
		if id.Bit(depth) == 0 {
			hash = hashPair(NodeTag, &hash, sibling)
		} else {
			hash = hashPair(NodeTag, sibling, &hash)
		}
	}
	return hash
}

var errWrongRoot = invalid("state proof: it does not lead to the round's root")

// readState checks all of a state proof but its path. The answer stands only
// if bucket and siblings lead to the root.
func readState(shape Shape, round uint64, id *Hash, stateProof []byte) (answer Answer, bucket Hash, siblings []byte, err error) {
	if err := checkVersion("state proof", stateProof); err != nil {
		return Answer{}, Hash{}, nil, err
	}
	r := reader{rest: stateProof}
	r.byte()
	depth := int(r.byte())
	siblings = r.take(depth * HashSize)
	tags := r.take(int(r.byte()) * TagSize)
	switch count := len(tags) / TagSize; {
	case r.short:
		err = r.finish("state proof")
	case depth < TopDepth:
		err = invalid("state proof: a bucket at depth %d, above depth %d", depth, TopDepth)
	case count > shape.Capacity(id[0]):
		err = invalid("state proof: %d leaves in a bucket for %d", count, shape.Capacity(id[0]))
	default:
		var chain Hash
		answer, chain, err = r.opening(shape, round, id, depth, tags)
		bucket = BucketHash(tags, chain)
	}
	return answer, bucket, siblings, err
}

// opening reads the rest of a state proof and returns the bucket's chain. The
// tags alone decide where it starts, how long it is and which leaves it shows:
// a prover that chose any of these could hide the leaf that is asked about.
func (r *reader) opening(shape Shape, round uint64, id *Hash, depth int, tags []byte) (Answer, Hash, error) {
	answer, tag := Answer{ID: *id, AsOf: round}, shape.Tag(*id)
	start := FindTag(tags, tag)
	var chain Hash
	if start > 0 {
		chain = r.hash()
	}
	var offsets [MaxCapacity]uint16 // of the leaves shown so far, in all
	var previous Leaf
	all, shown := r.rest, 0
	for i := start; i < len(tags)/TagSize; i++ {
		if tagAt(tags, i) != tag {
			chain = ChainHash(chain, r.hash())
			continue
		}
		offsets[shown] = uint16(len(all) - len(r.rest))
		leaf := DecodeLeaf(r.take(LeafSize))
		var fault string
		switch {
		case r.short:
			return Answer{}, Hash{}, r.finish("state proof")
		case shape.Tag(leaf.ID) != tag:
			fault = "does not match its tag"
		case !leaf.ID.SharesPrefix(id, depth):
			fault = "does not belong on this path"
		case leaf.Round > round:
			fault = "is from a later round than the root"
		case containsID(all, offsets[:shown], &leaf.ID):
			fault = "repeats an earlier leaf's state ID"
		case shown > 0 && ChainOrder(previous, leaf) >= 0:
			fault = "is out of order"
		}
		if fault != "" {
			return Answer{}, Hash{}, invalid("state proof: leaf %d %s", i, fault)
		}
		if leaf.ID == *id {
			answer.Spent, answer.Payload, answer.Round = true, leaf.Payload, leaf.Round
		}
		chain, previous = ChainHash(chain, LeafHash(leaf)), leaf
		shown++
	}
	return answer, chain, r.finish("state proof")
}

func containsID(opening []byte, offsets []uint16, id *Hash) bool {
	for _, at := range offsets {
		if Hash(opening[at:]) == *id {
			return true
		}
	}
	return false
}
