//go:build !purego

package edwards

import (
	"bytes"
	"testing"

	"filippo.io/edwards25519"
)

func TestPointsEncodeTogetherAsTheyDoAlone(t *testing.T) {
	points := make([]edwards25519.Point, 100)
	p := edwards25519.NewIdentityPoint()
	for i := range points {
		points[i] = *p
		p.Add(p, edwards25519.NewGeneratorPoint())
	}
	encoded, xs := encodeAll(points)
	for i := range points {
		affine, err := new(edwards25519.Point).SetBytes(points[i].Bytes())
		if err != nil {
			t.Fatal(err)
		}
		if x, _, _, _ := affine.ExtendedCoordinates(); !bytes.Equal(encoded[i][:], affine.Bytes()) || !bytes.Equal(xs[i][:], x.Bytes()) {
			t.Errorf("point %d is %x, with x %x", i, encoded[i], xs[i])
		}
	}
}

func BenchmarkNewTable(b *testing.B) {
	if !Supported {
		b.Skip("tables need AVX2")
	}
	key := (*[32]byte)(edwards25519.NewGeneratorPoint().Bytes())
	for b.Loop() {
		NewTable(key)
	}
}
