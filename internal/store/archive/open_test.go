package archive

import (
	"slices"
	"testing"

	"keelstone.example/keelstone/test/known"
)

// Neither shard's run is left to show how the totals divide, and there are too many ways to try each.
func TestOpenTwoShardsLongLostRunsAreRebuiltThoughTheirRoundsHaveNoRoots(t *testing.T) {
	known.Skip(t)
	r := newRecord(t)
	r.certify(1)
	r.run(0, 1, 2)
	r.run(1, 1, 2)
	r.certifyThin(slices.Repeat([][]uint8{{3, 200}, {4, 200}, {5, 200}, {200}}, 8)...)
	r.lose(r.run(0, 3, 34).Name())
	r.lose(r.run(1, 3, 34).Name())
	_, err := r.read()
	must(t, err)
}
