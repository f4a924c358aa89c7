package archive

import (
	"errors"
	"fmt"
	"testing"
)

func TestOnlySpendsThatWereArchivedCanBeSaidToBeDeleted(t *testing.T) {
	r := newRecord(t)
	r.certify(5)
	r.certify(6)
	for round, believed := range map[uint64]bool{2: true, 4: true, 5: false, 20270108: false} {
		must(t, r.memory.Replace(t.Context(), spendsFromName, fmt.Appendln(nil, round)))
		from, err := r.SpendsFrom(t.Context())
		if believed && (from != round || err != nil) || !believed && (from != 1 || !errors.Is(err, ErrDamaged)) {
			t.Errorf("told %d in round 3, it starts at %d: %v", round, from, err)
		}
	}
}
