package sigcheck

import (
	"crypto/sha512"
	"slices"
	"testing"

	"keelstone.example/keelstone/proof"
)

// signMessage solves the cofactored equation for a message of some length.
func (m maker) signMessage(key, r secretPoint, length int) Signed {
	message := make([]byte, length)
	_, _ = m.bytes.Read(message)
	k := reduced(sha512.Sum512(slices.Concat(r.encoded[:], key.encoded[:], message)))
	s := k.MultiplyAdd(k, key.secret, r.secret)
	return Signed{key.encoded, message, proof.Signature(slices.Concat(r.encoded[:], s.Bytes()))}
}

// A lying seat chooses its checker's key and signature. A leader checks them alone, and a
// voter among hundreds, on other processors. If those disagreed, no header would get votes.
func TestAMessageHasOneVerdictInAnyBatch(t *testing.T) {
	m := newMaker(9)
	var all []Signed
	add := func(key, r secretPoint) {
		s := m.signMessage(key, r, len(all)/2%200) // either side of the lengths that vectors take
		all = append(all, s, Signed{s.Key, append(slices.Clone(s.Message), 0), s.Signature})
	}
	for a := range torsion {
		for r := range torsion {
			add(m.point(a), m.point(r))
		}
		for _, small := range smallPoints() {
			add(m.point(a), small)
			add(small, m.point(a))
		}
	}
	m.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	var want []bool
	for _, s := range all {
		want = append(want, s.Key.Verify(s.Message, s.Signature))
	}
	onEachPath(t, func(t *testing.T) {
		for _, size := range []int{1, 2, 10, 64, Batch} {
			var got []bool
			for batch := range slices.Chunk(all, size) {
				got = append(got, Messages(batch)...)
			}
			if !slices.Equal(got, want) || !slices.Contains(got, true) {
				t.Errorf("in batches of %d, the verdicts are not those of single checks", size)
			}
		}
	})
}
