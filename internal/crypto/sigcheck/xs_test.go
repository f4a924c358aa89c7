package sigcheck

import (
	"slices"
	"testing"

	"filippo.io/edwards25519/field"

	"keelstone.example/keelstone/proof"
)

func TestNoXsChangeAVerdict(t *testing.T) {
	m := newMaker(11)
	valid, invalid := m.edgeCases()
	spends := slices.Concat(valid, invalid, m.honest(100, 0.2))
	m.Shuffle(len(spends), func(i, j int) { spends[i], spends[j] = spends[j], spends[i] })
	flat, ids, want := flatten(spends), make([]proof.Hash, len(spends)), make([]bool, len(spends))
	for i := range spends {
		want[i] = reference(&spends[i])
	}
	one := new(field.Element).One()
	minusOne := new(field.Element).Negate(one)
	root, _ := new(field.Element).SqrtRatio(minusOne, one)

	onEachPath(t, func(t *testing.T) {
		ok := make([]bool, len(spends))
		xs := SpendsFindingXs(network, flat, ids, ok)
		if !slices.Equal(ok, want) {
			t.Fatal("finding the xs changes a verdict")
		}
		flipped := slices.Clone(xs)
		for i := 0; i < len(flipped); i += 701 {
			flipped[i] ^= 1 << (i % 8)
		}
		for name, given := range map[string][]byte{
			"right":        xs,
			"negated":      times(xs, minusOne),
			"times √-1":    times(xs, root),
			"a few wrong":  flipped,
			"another's":    xs[min(XsSize, len(xs)):],
			"cut short":    xs[:len(xs)/3],
			"all bits set": slices.Repeat([]byte{0xff}, len(xs)+7),
		} {
			SpendsGivenXs(network, flat, given, ids, ok)
			if !slices.Equal(ok, want) {
				t.Errorf("xs that are %s change a verdict", name)
			}
		}
	})
}

func times(xs []byte, factor *field.Element) (products []byte) {
	for encoded := range slices.Chunk(xs, 32) {
		x, _ := new(field.Element).SetBytes(encoded)
		products = append(products, x.Multiply(x, factor).Bytes()...)
	}
	return products
}
