package archive

import (
	"testing"

	"keelstone.example/keelstone/test/known"
)

// Neither shard's run is left to show how the totals divide.
func TestOpenTwoShardsLostRunsAreRebuiltThoughTheirRoundsHaveNoRoots(t *testing.T) {
	known.Skip(t)
	r := newRecord(t)
	r.certify(1)
	r.run(0, 1, 2)
	r.run(1, 1, 2)
	r.certifyThin([]uint8{3, 200}, []uint8{4, 200}, []uint8{5, 200}, []uint8{200})
	r.lose(r.run(0, 3, 6).Name())
	r.lose(r.run(1, 3, 6).Name())
	_, err := r.read()
	must(t, err)
}
