// Package sigcheck checks the owner signatures of many spends at once.
//
// Its verdict on every spend is that of proof.ParseSignedSpend and then Verify. A
// verdict never depends on the other spends of the batch, so a leader and a
// certifier that group the same spends differently still agree.
//
// For Ed25519, processors with AVX-512 IFMA or AVX2 use package edwards, and all
// others curve25519-voi. GODEBUG=cpu.avx512f=off selects AVX2, and building with
// the purego tag the library. Package p256 chooses for itself.
//
// An Ed25519 key and a signature's R are compressed: each gives a point's y, and finding
// its x takes a square root. Ten nodes check each spend, so the first can pass the xs on,
// and the others need only see that they fit. No verdict depends on them either.
package sigcheck

import (
	"crypto/sha256"
	"slices"

	"keelstone.example/keelstone/internal/crypto/hashbatch"
	"keelstone.example/keelstone/internal/crypto/sigcheck/p256"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/internal/sys/spare"
	"keelstone.example/keelstone/proof"
)

// Batch is the number of spends a call that callers should aim for. Any number
// is correct; larger batches are only slightly cheaper for each spend.
const Batch = 1024

// XsSize is what each spend adds to a batch's xs: the x of its R and of its key, or zeros.
const XsSize = 64

// minXsBatch is the fewest signatures whose xs are found. It is the same with AVX2
// and with IFMA, so that a simulation sends the same messages on both.
const minXsBatch = 24

var noXs [XsSize]byte

// ed25519Check is one signature to check.
type ed25519Check struct {
	key       proof.PublicKey
	signature proof.Signature
	message   [proof.MaxSpendMessageSize]byte
	size      int // of the message
	xs        *[XsSize]byte
}

// A checker sets valid[i] to the verdict on checks[i]. It returns their xs if they are wanted and it has them.
type checker func(checks []ed25519Check, valid []bool, wantXs bool) (xs []byte)

var check checker = checkWithLibrary

// Instructions names what Spends checks Ed25519 with. From the quickest, it is
// "avx512-ifma", "avx2" or "portable".
var Instructions = "portable"

// sorted is a batch's signatures by scheme, each with its slot in the batch.
type sorted struct {
	ed25519                 []ed25519Check
	p256                    []p256.Check
	ed25519Slots, p256Slots []int
	valid                   []bool
}

var scratches spare.List[sorted]

// Spends sets ids[i] to the state ID of the batch's spend i, and ok[i] to whether
// it is valid on network. What each owner signed is worked out here, from the
// spend's own fields. It panics unless the batch is whole, and ids and ok have room
// for it. It uses one goroutine and may be called concurrently.
func Spends(network proof.Hash, batch spendbatch.Batch, ids []proof.Hash, ok []bool) {
	SpendsGivenXs(network, batch, nil, ids, ok)
}

// SpendsGivenXs is Spends, up to a third quicker if xs is what SpendsFindingXs returned. Any other bytes are harmless.
func SpendsGivenXs(network proof.Hash, batch spendbatch.Batch, xs []byte, ids []proof.Hash, ok []bool) {
	checkSpends(network, batch, xs, false, ids, ok)
}

// SpendsFindingXs is Spends, and returns XsSize bytes for each spend. It returns none
// for a small batch, or on a processor whose check does not show them.
func SpendsFindingXs(network proof.Hash, batch spendbatch.Batch, ids []proof.Hash, ok []bool) (xs []byte) {
	return checkSpends(network, batch, nil, true, ids, ok)
}

func checkSpends(network proof.Hash, batch spendbatch.Batch, given []byte, wantXs bool, ids []proof.Hash, ok []bool) (found []byte) {
	n, whole := batch.Count()
	if !whole || len(ids) < n || len(ok) < n {
		panic("sigcheck: pass whole spends, and one ID and one verdict for each")
	}
	s := scratches.Get()
	defer scratches.Put(s)
	*s = sorted{s.ed25519[:0], s.p256[:0], s.ed25519Slots[:0], s.p256Slots[:0], s.valid[:0]}
	hashbatch.StateIDs(batch, ids)
	for slot, raw := range batch.All() {
		ok[slot] = false
		s.add(&network, raw, &ids[slot], slot, given)
	}
	if len(s.ed25519) > 0 {
		found = spread(check(s.ed25519, s.valid, wantXs && len(s.ed25519) >= minXsBatch), s.ed25519Slots, n)
		s.report(s.ed25519Slots, ok)
	}
	if len(s.p256) > 0 {
		p256.Verify(s.p256, s.valid)
		s.report(s.p256Slots, ok)
	}
	return found
}

// spread puts the xs of some slots in their places among those of n.
func spread(xs []byte, slots []int, n int) []byte {
	if xs == nil || len(slots) == n {
		return xs
	}
	all := make([]byte, n*XsSize)
	for i, slot := range slots {
		copy(all[slot*XsSize:], xs[i*XsSize:][:XsSize])
	}
	return all
}

// add passes over a malformed spend. One of the first version, as most are, is read where it lies.
func (s *sorted) add(network *proof.Hash, raw spendbatch.Spend, id *proof.Hash, slot int, xs []byte) {
	if raw.FirstVersion() {
		if spend := (*proof.Spend)(raw); spend.CheckFormat() == nil {
			c := s.addEd25519(slot, xs)
			c.key, c.signature = spend.Owner(), spend.Signature()
			c.size = len(proof.AppendSpendMessage(c.message[:0], *network, *id, spend.Payload()))
		}
		return
	}
	spend, err := proof.ParseSignedSpend(raw)
	if err != nil {
		return
	}
	if key, isP256 := spend.Owner.P256(); isP256 {
		message := spend.AppendMessage(make([]byte, 0, proof.MaxSpendMessageSize), *network, *id)
		s.p256 = append(s.p256, p256.Check{Key: key, Digest: sha256.Sum256(message), Signature: spend.Signature})
		s.p256Slots, s.valid = append(s.p256Slots, slot), append(s.valid, false)
		return
	}
	c := s.addEd25519(slot, xs)
	c.key, _ = spend.Owner.Ed25519()
	c.signature, c.size = spend.Signature, len(spend.AppendMessage(c.message[:0], *network, *id))
}

// addEd25519 returns a new check. The caller must set all but its xs.
func (s *sorted) addEd25519(slot int, xs []byte) *ed25519Check {
	s.ed25519 = slices.Grow(s.ed25519, 1)[:len(s.ed25519)+1]
	s.ed25519Slots, s.valid = append(s.ed25519Slots, slot), append(s.valid, false)
	c := &s.ed25519[len(s.ed25519)-1]
	c.xs = &noXs
	if end := (slot + 1) * XsSize; end <= len(xs) {
		c.xs = (*[XsSize]byte)(xs[end-XsSize:])
	}
	return c
}

// report puts one scheme's verdicts in their slots.
func (s *sorted) report(slots []int, ok []bool) {
	for i, slot := range slots {
		ok[slot] = s.valid[i]
	}
}
