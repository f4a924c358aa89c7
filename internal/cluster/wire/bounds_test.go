package wire_test

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/wire"
)

// The receiver would hang up on a larger one, and so lose the messages behind it.
func TestNoMessageOverTheBoundsIsEncoded(t *testing.T) {
	for _, m := range []*wire.Leaves{
		{Bulk: wire.Bulk{Data: make([]byte, wire.MaxBulk+1)}},
		{Released: make([]uint16, wire.MaxHead)},
	} {
		if _, _, err := wire.Encode(m); err == nil {
			t.Errorf("a message with %d shards and %d bytes was encoded", len(m.Released), len(m.Data))
		}
	}
	if _, _, err := wire.Encode(&wire.Leaves{Bulk: wire.Bulk{Data: make([]byte, wire.MaxBulk)}}); err != nil {
		t.Error(err)
	}
}
