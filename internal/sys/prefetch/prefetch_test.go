package prefetch

import (
	"io"
	"slices"
	"strings"
	"testing"
	"unsafe"
)

func TestASetHoldsWhatCanBeFetched(t *testing.T) {
	type holder struct {
		inner  struct{ reader io.Reader }
		absent io.Reader
		number int
	}
	h, reader := new(holder), strings.NewReader("")
	h.inner.reader = reader
	var s Set
	s.Add(h, nil, 7, Field(h, "inner", "reader"), Field(h, "absent", "more"), Field(h, "renamed"), Field(h, "number"), Field((*holder)(nil), "inner"))
	if want := []unsafe.Pointer{unsafe.Pointer(h), unsafe.Pointer(reader)}; !slices.Equal(s.objects[:s.count], want) {
		t.Fatalf("it holds %v, want %v", s.objects[:s.count], want)
	}
	s.Add(slices.Repeat([]any{(*holder)(nil), t.Name, make(chan int)}, maxObjects)...)
	if s.Fetch(); s.count != maxObjects {
		t.Fatalf("it holds %d objects", s.count)
	}
}
