package witness

import (
	"encoding/binary"
	"errors"
	"slices"

	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/proof"
)

// MaxPageBytes bounds one page of an audit.
const MaxPageBytes = 2 << 20

// Auditor checks that a later round's tree is an earlier round's plus leaves of
// the rounds between. It takes the proof a page at a time, and keeps only one
// path of the two trees. Nothing is proved until Finish returns without error.
//
// The pages' pieces tile the space of IDs from left to right:
//
//	page  = version(1) start(32) piece...
//	piece = depth(1) 0 count(4) new leaves, witness
//	      | depth(1) 1 count(4) all leaves of the later tree
//
// The second, plain kind serves where the earlier tree's bucket may be wider
// than the piece, so that no witness for the piece alone exists.
type Auditor struct {
	shape    proof.Shape
	from, to proof.Header

	cursor        proof.Hash
	done          bool
	inserted      uint64
	waiting       []span // left halves, outermost first
	before, after proof.Roots
	err           error
}

// span is one position in both trees.
type span struct{ before, after subtree }

// subtree is what lies under a position. If that fits a bucket, the position
// may be only a part of one, so its leaves are kept to be joined with the rest.
type subtree struct {
	hash   proof.Hash
	loose  bool
	leaves []proof.Leaf
}

// NewAuditor starts an audit between two headers that the caller has verified.
func NewAuditor(shape proof.Shape, from, to proof.Header) *Auditor {
	a := &Auditor{shape: shape, from: from, to: to}
	if from.Round > to.Round || from.Network != to.Network {
		a.err = invalid("audit: round %d does not come before round %d in one network", from.Round, to.Round)
	}
	return a
}

// Cursor returns the first ID that no page has covered: where the next must start.
func (a *Auditor) Cursor() proof.Hash { return a.cursor }

// Done reports whether the pages so far cover every ID.
func (a *Auditor) Done() bool { return a.done }

// Add checks the next page. After an error the audit has failed for good.
func (a *Auditor) Add(page []byte) error {
	if a.err == nil {
		if err := a.add(page); err != nil {
			a.err = invalid("audit: at %s: %v", a.cursor, err)
		}
	}
	return a.err
}

// Finish returns the number of leaves added between the two rounds, or an error
// if the pages do not lead from one root to the other.
func (a *Auditor) Finish() (inserted uint64, err error) {
	switch {
	case a.err != nil:
		return 0, a.err
	case !a.done:
		return 0, invalid("audit: it stops short, at %s", a.cursor)
	case a.before.Root() != a.from.Root:
		return 0, invalid("audit: it does not start from round %d's root", a.from.Round)
	case a.after.Root() != a.to.Root:
		return 0, invalid("audit: it does not lead to round %d's root", a.to.Round)
	case a.to.Leaves < a.from.Leaves || a.to.Leaves-a.from.Leaves != a.inserted:
		return 0, invalid("audit: %d leaves were added, but the headers count %d and then %d", a.inserted, a.from.Leaves, a.to.Leaves)
	}
	return a.inserted, nil
}

func (a *Auditor) add(page []byte) (err error) {
	switch {
	case len(page) <= 1+proof.HashSize || len(page) > MaxPageBytes:
		return errors.New("the page is empty or too large")
	case page[0] != insert.Version:
		return errors.New("the page has an unknown version")
	case proof.Hash(page[1:]) != a.cursor:
		return errors.New("the page starts elsewhere")
	}
	walker := insert.NewWalker(a.shape)
	defer walker.Release()
	for page = page[1+proof.HashSize:]; len(page) > 0 && err == nil; {
		page, err = a.addPiece(walker, page)
	}
	return err
}

func (a *Auditor) addPiece(walker *insert.Walker, b []byte) (rest []byte, err error) {
	if a.done || len(b) < insert.PieceHeaderSize {
		return nil, errors.New("bytes are left over")
	}
	at, kind := insert.Position{Start: a.cursor, Depth: int(b[0])}, b[1]
	size, rest := uint64(binary.BigEndian.Uint32(b[2:]))*proof.LeafSize, b[insert.PieceHeaderSize:]
	if at.Depth < insert.Widest(a.cursor).Depth {
		return nil, errors.New("a piece is too wide to start here")
	}
	if size > uint64(len(rest)) {
		return nil, errors.New("a piece is cut short")
	}
	leaves, rest := insert.DecodeLeaves(make([]proof.Leaf, 0, size/proof.LeafSize), rest[:size]), rest[size:]

	var s span
	switch kind {
	case insert.WitnessPiece:
		if len(leaves) > 0 && a.from.Round == a.to.Round { // from+1 could wrap around
			return nil, errors.New("a round adds leaves to itself")
		}
		s.before.hash, s.after.hash, rest, err = walk(walker, at, a.from.Round, a.to.Round, nil, leaves, rest)
	case insert.PlainPiece:
		err = insert.CheckLeaves(at, leaves, 0, a.to.Round)
		if err == nil {
			old, added := insert.ByAge(nil, nil, leaves, a.from.Round)
			s, leaves = span{a.fromLeaves(walker, at, old), a.fromLeaves(walker, at, leaves)}, added
		}
	default:
		err = errors.New("a piece is of an unknown kind")
	}
	if err != nil {
		return nil, err
	}
	a.inserted += uint64(len(leaves))
	a.climb(walker, at, s)
	return rest, nil
}

// climb joins a finished position with every left half that it completes.
func (a *Auditor) climb(walker *insert.Walker, at insert.Position, s span) {
	a.cursor = at.End()
	a.done = a.cursor.IsZero()
	for at.Depth > proof.TopDepth && at.IsRight() {
		left := a.waiting[len(a.waiting)-1]
		a.waiting = a.waiting[:len(a.waiting)-1]
		at = insert.At(&at.Start, at.Depth-1)
		s = span{a.join(walker, at, left.before, s.before), a.join(walker, at, left.after, s.after)}
	}
	if at.Depth > proof.TopDepth {
		a.waiting = append(a.waiting, s)
		return
	}
	a.before[at.Start[0]], a.after[at.Start[0]] = s.before.hash, s.after.hash
}

func (a *Auditor) join(walker *insert.Walker, at insert.Position, left, right subtree) subtree {
	if left.loose && right.loose {
		return a.fromLeaves(walker, at, slices.Concat(left.leaves, right.leaves))
	}
	return subtree{hash: proof.NodeHash(left.hash, right.hash)}
}

func (a *Auditor) fromLeaves(walker *insert.Walker, at insert.Position, leaves []proof.Leaf) subtree {
	walker.Reset()
	hash := walker.Build(at, leaves)
	walker.Run()
	s := subtree{hash: *walker.Hash(hash), loose: len(leaves) <= a.shape.Capacity(at.Start[0])}
	if s.loose {
		s.leaves = leaves
	}
	return s
}
