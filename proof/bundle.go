package proof

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// BundleMagic starts a bundle, and tells it from a proof file in JSON.
const BundleMagic = "KSB"

// MaxBundleStates is the most states in one bundle.
const MaxBundleStates = 64

// Bundle is the proofs of several states at one round. Its binary form is the
// compact one, for a QR code or a radio link. The states share one checkpoint
// and one list of handovers, and no hash is sent that the reader can work out:
//
//	"KSB" version(1) count(2) handovers checkpoint count(1) states siblings
//	state = state ID(32) depth(1) count(1) tags opening
//
// A reader rebuilds the ordinary state proofs from it, and verifies those. So
// the sharing adds nothing that has to be trusted.
type Bundle struct {
	// Handovers lead to the checkpoint's epoch, oldest first. A sender may drop
	// those that the reader is known to have.
	Handovers  []Handover
	Checkpoint Checkpoint
	States     []ProvedState
}

// ProvedState is a state and its state proof.
type ProvedState struct {
	ID    Hash
	Proof []byte
}

// Bundle packs state proofs that all reach the checkpoint's root.
func (v *Verifier) Bundle(c Checkpoint, states []ProvedState) *Bundle {
	handovers := v.Handovers()
	return &Bundle{Handovers: slices.Clone(handovers[:min(uint32(len(handovers)), c.Epoch)]), Checkpoint: c, States: states}
}

// IsBundle reports whether data starts as a bundle does.
func IsBundle(data []byte) bool { return bytes.HasPrefix(data, []byte(BundleMagic)) }

// Encode returns the binary form. It fails unless every proof reaches the checkpoint's root.
func (b *Bundle) Encode() ([]byte, error) {
	if err := checkBundleSize(len(b.States)); err != nil {
		return nil, err
	}
	data := binary.BigEndian.AppendUint16(append([]byte(BundleMagic), Version), uint16(len(b.Handovers)))
	for _, h := range b.Handovers {
		data = h.Append(data)
	}
	data = append(b.Checkpoint.Append(data), byte(len(b.States)))

	paths := make([]*statePath, len(b.States))
	for i, s := range b.States {
		if _, err := VerifyState(Standard, b.Checkpoint.Root, b.Checkpoint.Round, s.ID, s.Proof); err != nil {
			return nil, err
		}
		depth, _ := StateBucket(s.Proof)
		siblings, bucket := s.Proof[2:2+depth*HashSize], s.Proof[2+depth*HashSize:]
		paths[i] = &statePath{id: s.ID, siblings: siblings}
		data = append(append(append(data, s.ID[:]...), byte(depth)), bucket...)
	}
	return appendSiblings(data, paths, 0), nil
}

func checkBundleSize(states int) error {
	if states < 1 || states > MaxBundleStates {
		return invalid("bundle: %d states, want 1 to %d", states, MaxBundleStates)
	}
	return nil
}

// statePath is one state's way from the root to its bucket.
type statePath struct {
	id         Hash
	siblings   []byte // within its state proof
	bucketHash Hash   // set only by the parser
}

func (p *statePath) depth() int { return len(p.siblings) / HashSize }

func (p *statePath) sibling(depth int) []byte { return p.siblings[depth*HashSize:][:HashSize] }

// branch parts the paths through a node into those that go left and right.
func branch(paths []*statePath, depth int) (sides [2][]*statePath) {
	for _, p := range paths {
		side := p.id.Bit(depth)
		sides[side] = append(sides[side], p)
	}
	return sides
}

// appendSiblings appends, from left to right, the hash of each subtree that hangs
// off the paths below a node, and that none of them enters.
func appendSiblings(dst []byte, paths []*statePath, depth int) []byte {
	if paths[0].depth() == depth {
		return dst
	}
	for _, side := range branch(paths, depth) {
		if len(side) == 0 {
			dst = append(dst, paths[0].sibling(depth)...)
		} else {
			dst = appendSiblings(dst, side, depth+1)
		}
	}
	return dst
}

// fillSiblings reverses appendSiblings. It fills in every path's siblings below
// a node, and returns the node's hash.
func (r *reader) fillSiblings(paths []*statePath, depth int) (Hash, error) {
	endsHere := func(p *statePath) bool { return p.depth() == depth }
	if slices.ContainsFunc(paths, endsHere) {
		for _, p := range paths {
			if !endsHere(p) || p.bucketHash != paths[0].bucketHash {
				return Hash{}, invalid("bundle: its states disagree about a bucket")
			}
		}
		return paths[0].bucketHash, nil
	}
	var children [2]Hash
	for i, side := range branch(paths, depth) {
		if len(side) == 0 {
			children[i] = r.hash()
			continue
		}
		var err error
		children[i], err = r.fillSiblings(side, depth+1)
		if err != nil {
			return Hash{}, err
		}
	}
	for _, p := range paths {
		copy(p.sibling(depth), children[1-p.id.Bit(depth)][:])
	}
	return NodeHash(children[0], children[1]), nil
}

// ParseBundle reads the binary form, and rebuilds each state's proof. It verifies nothing.
func ParseBundle(data []byte) (*Bundle, error) {
	rest, ok := bytes.CutPrefix(data, []byte(BundleMagic))
	if !ok {
		return nil, invalid("bundle: it does not start with %q", BundleMagic)
	}
	if len(data) > MaxFileSize {
		return nil, invalid("bundle: larger than %d bytes", MaxFileSize)
	}
	if err := checkVersion("bundle", rest); err != nil {
		return nil, err
	}
	r := reader{rest: rest}
	r.byte()
	b, err := r.bundle()
	if r.short || err == nil {
		err = r.finish("bundle")
	}
	if err != nil {
		return nil, err
	}
	return b, nil
}

func (r *reader) bundle() (b *Bundle, err error) {
	b = new(Bundle)
	for left := binary.BigEndian.Uint16(r.take(2)); left > 0 && !r.short; left-- {
		h, err := r.handover()
		if err != nil {
			return nil, err
		}
		b.Handovers = append(b.Handovers, h)
	}
	b.Checkpoint, err = r.checkpoint()
	if err != nil {
		return nil, err
	}
	count := int(r.byte())
	if err := checkBundleSize(count); err != nil {
		return nil, err
	}
	paths := make([]*statePath, count)
	for i := range paths {
		s := r.bundledState()
		paths[i] = &statePath{id: s.ID}
		_, paths[i].bucketHash, paths[i].siblings, err = readState(Standard, b.Checkpoint.Round, &s.ID, s.Proof)
		if err != nil {
			return nil, err
		}
		b.States = append(b.States, s)
	}
	_, err = r.fillSiblings(paths, 0)
	return b, err
}

// bundledState reads one state. Its proof has zeros for siblings.
func (r *reader) bundledState() ProvedState {
	id, depth, count := r.hash(), r.byte(), r.byte()
	tags := r.take(int(count) * TagSize)
	stateProof := slices.Concat([]byte{Version, depth}, zeros[:int(depth)*HashSize], []byte{count}, tags)

	tag := Standard.Tag(id)
	start := FindTag(tags, tag)
	if start > 0 {
		stateProof = append(stateProof, r.take(HashSize)...)
	}
	for i := start; i < int(count); i++ {
		size := HashSize
		if tagAt(tags, i) == tag {
			size = LeafSize
		}
		stateProof = append(stateProof, r.take(size)...)
	}
	return ProvedState{id, stateProof}
}

// VerifyBundle learns the bundle's handovers, and returns what it shows about each
// state, in order. A bundle with no fault but that too many of its signers have
// retired is ErrNeedsRefresh.
func (v *Verifier) VerifyBundle(b *Bundle, fresh Freshness) ([]Answer, error) {
	answers, err := v.BundleClaims(b)
	if err != nil {
		return nil, err
	}
	if err := v.CheckTrusted(b.Checkpoint, nil); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(answers, func(a Answer) bool { return !a.Spent }) {
		if err := fresh.check(b.Checkpoint.Header, v.dating); err != nil {
			return nil, err
		}
	}
	return answers, nil
}

// BundleClaims returns what a bundle would show if retired keys could be trusted.
// That is no proof: it is the question for a refresh to ask.
func (v *Verifier) BundleClaims(b *Bundle) ([]Answer, error) {
	if err := v.Learn(b.Handovers...); err != nil {
		return nil, err
	}
	round, err := v.VerifyVotes(b.Checkpoint)
	if err != nil {
		return nil, err
	}
	answers := make([]Answer, len(b.States))
	for i, s := range b.States {
		answers[i], err = round.State(s.ID, s.Proof, Freshness{MaxAge: AnyAge})
		if err != nil {
			return nil, err
		}
	}
	return answers, nil
}
