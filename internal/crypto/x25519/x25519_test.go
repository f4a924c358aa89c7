package x25519

import (
	"bytes"
	"crypto/ecdh"
	"crypto/rand"
	"encoding/hex"
	"slices"
	"testing"
)

func point(text string) Point {
	b, _ := hex.DecodeString(text)
	return Point(b)
}

func agree(t *testing.T, scalar Point, points []Point) {
	t.Helper()
	key, _ := ecdh.X25519().NewPrivateKey(scalar[:])
	got, want := slices.Clone(points), slices.Clone(points)
	Exchange(key, got)
	exchangeSingly(key, want)
	for i := range points {
		if got[i] != want[i] {
			t.Fatalf("%x times %x is %x, want %x", scalar, points[i], got[i], want[i])
		}
	}
}

func TestTheRFCsExample(t *testing.T) {
	scalar := point("a546e36bf0527c9d3b16154b82465edd62144c0ac1fc5a18506a2244ba449ac4")
	points := []Point{point("e6db6867583030db3594c1a424b15f7c726624ec26b3353b10a903a6d0ab1c4c")}
	key, _ := ecdh.X25519().NewPrivateKey(scalar[:])
	Exchange(key, points)
	if points[0] != point("c3da55379de9c6908e94ea4df28d084f32eccf03491c71f754b4075577a28552") {
		t.Fatalf("got %x", points[0])
	}
}

// edges has the points of small order, and every number from just under p to 2^255, with and without the top bit.
func edges() []Point {
	points := []Point{{}, {1}, {9},
		point("e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800"),
		point("5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157"),
	}
	for low := 0xe8; low <= 0xff; low++ {
		for _, top := range []byte{0x7f, 0xff} {
			p := Point(bytes.Repeat([]byte{0xff}, 32))
			p[0], p[31] = byte(low), top
			points = append(points, p)
		}
	}
	return points
}

func TestAgreesWithTheLibrary(t *testing.T) {
	for count := range 40 {
		points := make([]Point, 1+count)
		for i := range points {
			_, _ = rand.Read(points[i][:])
		}
		agree(t, points[0], append(points[1:], edges()...))
	}
}

func FuzzAgreesWithTheLibrary(f *testing.F) {
	for _, p := range edges()[:6] {
		f.Add(p[:], p[:])
	}
	f.Fuzz(func(t *testing.T, a, b []byte) {
		var scalar, p Point
		copy(scalar[:], a)
		copy(p[:], b)
		agree(t, scalar, []Point{p, {}, scalar, {9}, p})
	})
}

func BenchmarkExchange(b *testing.B) {
	key, _ := ecdh.X25519().GenerateKey(rand.Reader)
	for name, run := range map[string]func(*ecdh.PrivateKey, []Point){"best": Exchange, "library": exchangeSingly} {
		b.Run(name, func(b *testing.B) {
			points := slices.Repeat([]Point{{9}}, 32)
			for range b.N/len(points) + 1 {
				run(key, points)
			}
		})
	}
}
