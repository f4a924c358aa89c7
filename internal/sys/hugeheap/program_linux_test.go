package hugeheap

import (
	"slices"
	"testing"
)

func TestOnlyTheProgramsOwnConstantPagesAreMapped(t *testing.T) {
	const maps = `00400000-011cf000 r-xp 00000000 fe:00 77    /opt/a keelstone
011cf000-020a4000 r--p 00dcf000 fe:00 77    /opt/a keelstone
020a4000-02549000 rw-p 01ca4000 fe:00 77    /opt/a keelstone
02549000-041b6000 r--p 00000000 00:00 0
05000000-05100000 r--p 00000000 fe:00 77    /opt/a keelstone
40000000-50000000 r--s 00000000 fe:00 78    /opt/data
`
	if got, want := constantPages(maps, 0x500000), []span{{0x400000, 0x1000000}, {0x1200000, 0x2000000}}; !slices.Equal(got, want) {
		t.Errorf("got %x, want %x", got, want)
	}
	if got := constantPages(maps, 0x3000000); got != nil {
		t.Errorf("code in no file gave %x", got)
	}
}
