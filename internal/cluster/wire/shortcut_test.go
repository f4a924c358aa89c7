package wire

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// scramble gives a value random contents, with many that are zero, empty or nil.
func scramble(rng *rand.Rand, v reflect.Value, depth int) {
	if !v.CanSet() && v.Kind() != reflect.Struct || depth > 8 || depth > 0 && rng.IntN(4) == 0 {
		return
	}
	number := rng.Uint64() >> rng.IntN(65)
	switch kind := v.Kind(); {
	case kind == reflect.Bool:
		v.SetBool(true)
	case v.CanUint():
		v.SetUint(number)
	case v.CanInt():
		v.SetInt(int64(number) ^ -rng.Int64N(2))
	case kind == reflect.String:
		v.SetString("a name that is longer than 24 bytes"[rng.IntN(35):])
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		scramble(rng, v.Elem(), depth+1)
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), rng.IntN(3), 3))
		fallthrough
	case kind == reflect.Array:
		for i := range min(v.Len(), 64) {
			scramble(rng, v.Index(i), depth+1)
		}
	case kind == reflect.Struct:
		for i := range v.NumField() {
			scramble(rng, v.Field(i), depth+1)
		}
	}
}

// expectSameReading reports whether the shortcut takes the data. If so, the library and the bounds on a seat must agree.
func expectSameReading(t *testing.T, s *spec, data []byte) bool {
	got, want := reflect.New(s.typ), reflect.New(s.typ)
	if !s.layout().readAll(data, got.Elem()) {
		return false
	}
	if err := Unmarshal(roster.Certifier, data, want.Interface()); err != nil || !reflect.DeepEqual(got.Interface(), want.Interface()) {
		t.Fatalf("%v from %x: read %+v, but the library gives %+v and %v", s.typ, data, got, want, err)
	}
	return true
}

func TestTheShortcutAgreesWithTheLibraryOnEveryMessage(t *testing.T) {
	const tries = 300
	frequent := []string{"wire.Poll", "wire.PollAnswer", "wire.Echo", "wire.Lookup", "wire.Submit", "wire.Answers", "wire.SlicePart", "wire.Ahead", "fence.Note", "shardlog.Signal"}
	for _, s := range slices.DeleteFunc(slices.Clone(byKind[:]), func(s *spec) bool { return s == nil }) {
		rng, taken := rand.New(rand.NewPCG(1, uint64(s.kind))), 0
		for range tries {
			m := reflect.New(s.typ)
			scramble(rng, m.Elem(), 0)
			got, ok := s.layout().append(nil, m.Elem())
			if !ok {
				continue
			}
			if want, err := cbor.Marshal(m.Interface()); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("%v: wrote %x, but the library gives %x and %v", s.typ, got, want, err)
			}
			if expectSameReading(t, s, got) {
				taken++
			}
			expectSameReading(t, s, got[:rng.IntN(len(got))])
			got[rng.IntN(len(got))] ^= 1 << rng.IntN(8)
			expectSameReading(t, s, got)
		}
		if slices.Contains(frequent, s.name) && taken == 0 {
			t.Errorf("%v never takes the shortcut", s.typ)
		}
	}
}

func FuzzShortcut(f *testing.F) {
	for _, m := range []any{&PollAnswer{Round: 7, Extents: make([]Extent, 2)}, &Echo{Laggard: "a"}, &Status{Shards: []uint16{1}}, &Lookup{Tags: make([]uint64, 3)}} {
		head, _, _ := Encode(m)
		f.Add(head[1], head[2:])
	}
	f.Fuzz(func(t *testing.T, kind byte, data []byte) {
		if s := byKind[kind]; s != nil {
			expectSameReading(t, s, data)
		}
	})
}
