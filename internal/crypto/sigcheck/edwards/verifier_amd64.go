//go:build !purego

package edwards

import (
	crand "crypto/rand"
	"hash/maphash"
	"math/rand/v2"
)

// MaxBatch is the most signatures that a Verifier holds.
const MaxBatch = 2048

// signature is one equation of a batch.
type signature struct {
	s, k   scalar
	z      coefficient
	r, key uint32 // numbers of points
	index  int    // the place of its verdict
}

// Verifier checks batches of signatures over messages of similar size. It takes
// 2 to 3 MB, allocates nothing once made, and serves one goroutine at a time.
type Verifier struct {
	// These hold vectors, so they come first and are multiples of 64 bytes: an
	// allocation this large starts on a page, which leaves them all aligned.
	rows    [2 * maxTerms]row
	decoder decoder
	hasher  hasher
	singles singles
	sums    [maxParts]point
	spare   point

	multiscalar multiscalar
	summer      summer

	// Point 0 is -B. The others are the batch's Rs and distinct keys.
	encoded [maxTerms][32]byte
	xs      [maxTerms][32]byte // guesses, until the points are decoded
	onCurve [maxTerms]bool
	points  int

	seed     maphash.Seed
	keyTable [2 * MaxBatch]uint16 // open addressing, from key to point; 0 is empty
	keySums  [MaxBatch]keySum
	keySumOf [maxTerms]uint16 // by point: 1 + its place in keySums, or 0

	signatures  [MaxBatch]signature // those that Add did not refuse at once
	kept, added int
	messageSize int
	random      rand.ChaCha8 // a cryptographic generator, keyed afresh by the system for each batch
	randomKey   [32]byte
}

// keySum is the multiplier of one key, summed over its signatures.
type keySum struct {
	multiplier wide
	key        uint32
}

// NewVerifier returns an empty Verifier for messages of up to MaxMessage bytes,
// which all take as many blocks of SHA-512 as one of the given size.
func NewVerifier(messageSize int) *Verifier {
	if messageSize < 0 || messageSize > MaxMessage {
		panic("edwards: messages must fit in MaxMessage bytes")
	}
	v := new(Verifier)
	v.seed, v.messageSize, v.points = maphash.MakeSeed(), messageSize, 1
	v.summer = newSummer()
	v.hasher.pad(messageSize)
	copy(v.rows[:2], baseRows()[2:])
	return v
}

// Xs is the x of a signature's R and then of its key, little-endian.
type Xs = [64]byte

// Add adds a signature to the batch. It keeps none of its arguments. If xs is
// right the check is quicker, and if not, the verdict is the same.
func (v *Verifier) Add(key *[32]byte, message []byte, sig *[64]byte, xs *Xs) {
	if paddedSize(len(message)) != paddedSize(v.messageSize) || v.added == MaxBatch {
		panic("edwards: add up to MaxBatch messages, of about the size given to NewVerifier")
	}
	s := &v.signatures[v.kept]
	s.index = v.added
	v.added++
	if !s.s.setCanonical((*[32]byte)(sig[32:])) || hasSmallOrder(key) {
		return
	}
	r := (*[32]byte)(sig[:])
	s.r, s.key = v.addPoint(r, (*[32]byte)(xs[:])), v.addKey(key, (*[32]byte)(xs[32:]))
	v.hasher.set(v.kept%lanes, r, key, message)
	v.kept++
	if v.kept%lanes == 0 {
		v.hasher.challenges(v.signatures[v.kept-lanes:v.kept], v.messageSize)
	}
}

func (v *Verifier) addPoint(encoded, x *[32]byte) uint32 {
	v.encoded[v.points] = *encoded
	v.xs[v.points] = *x
	v.points++
	return uint32(v.points - 1)
}

// addKey is addPoint, except that a key seen before keeps its number, and so is
// decoded and multiplied once. The table is at most half full, and its seed is
// secret, so keys cannot be chosen to crowd it.
func (v *Verifier) addKey(key, x *[32]byte) uint32 {
	for at := maphash.Bytes(v.seed, key[:]); ; at++ {
		slot := &v.keyTable[at%uint64(len(v.keyTable))]
		if *slot == 0 {
			*slot = uint16(v.addPoint(key, x))
			return uint32(*slot)
		}
		if v.encoded[*slot] == *key {
			return uint32(*slot)
		}
	}
}

// Verify sets valid[i] to the verdict on the i-th signature added, and empties
// the batch. If xs is not nil and that signature is valid, the i-th Xs in it is set too.
func (v *Verifier) Verify(valid []bool, xs []byte) {
	clear(valid[:v.added])
	signatures := v.prepare()
	v.judge(signatures, valid)
	for i := 0; xs != nil && i < len(signatures); i++ {
		s := &signatures[i]
		out := xs[s.index*len(Xs{}):]
		*(*[32]byte)(out), *(*[32]byte)(out[32:]) = v.xs[s.r], v.xs[s.key]
	}
	v.points, v.kept, v.added = 1, 0, 0
	clear(v.keyTable[:])
}

// prepare returns the signatures whose points decode, with fresh coefficients.
func (v *Verifier) prepare() []signature {
	if rest := v.kept % lanes; rest > 0 {
		v.hasher.challenges(v.signatures[v.kept-rest:v.kept], v.messageSize)
	}
	v.decoder.decode(v.rows[2:], v.onCurve[1:], v.encoded[1:v.points], v.xs[1:])
	v.summer.setRows(v.rows[:2*v.points])
	_, _ = crand.Read(v.randomKey[:]) // never fails
	v.random.Seed(v.randomKey)

	n := 0
	for i := range v.kept {
		s := &v.signatures[i]
		if !v.onCurve[s.r] || !v.onCurve[s.key] {
			continue
		}
		s.z = coefficient{v.random.Uint64(), v.random.Uint64()}
		if n != i {
			v.signatures[n] = *s
		}
		n++
	}
	return v.signatures[:n]
}

// sum sets lane 0 of out to the sum of z(R + [k]A - [s]B), give or take torsion.
func (v *Verifier) sum(out *point, signatures []signature) {
	m := &v.multiscalar
	m.reset()
	base, keys := wideZero, v.keySums[:0]
	for i := range signatures {
		s := &signatures[i]
		if v.keySumOf[s.key] == 0 {
			keys = append(keys, keySum{wideZero, s.key})
			v.keySumOf[s.key] = uint16(len(keys))
		}
		keys[v.keySumOf[s.key]-1].multiplier.addProduct(&s.z, &s.k)
		base.addProduct(&s.z, &s.s)
		m.addShort(2*s.r, &s.z)
	}
	for i := range keys {
		m.addWide(2*keys[i].key, &keys[i].multiplier)
		v.keySumOf[keys[i].key] = 0
	}
	m.addWide(0, &base)
	v.summer.total(out, m)
}
