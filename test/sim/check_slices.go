package sim

import (
	"math/bits"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// holdLimit is how long the certifiers of a calm run may take over a finished slice.
const holdLimit = time.Second

// offers follows each slice of a calm run to the certifiers. One that they never
// hold breaks no promise, as it is built again in one step for the next ballot
// or round, so no other check would miss it.
type offers struct {
	vouched map[ballot.SliceHeld]ballot.Seats // with no name, which a leader does not give
	newest  proof.Ballot                      // that a slice has been asked for in
}

func (o *offers) asked(m *wire.SliceRequest) {
	if m.Ballot.Compare(o.newest) > 0 {
		o.newest = m.Ballot
	}
}

func (o *offers) held(seat int, m ballot.SliceHeld) {
	m.Name = proof.Hash{}
	o.vouched[m] |= 1 << seat
}

// checkOffer requires five certifiers to hold a slice, unless a new ballot ends the need.
func (r *run) checkOffer(from *machine, m *wire.SliceReady) {
	if r.plan.mode != calm || m.Inserted == 0 {
		return
	}
	r.After(holdLimit, func() {
		seats := r.offers.vouched[ballot.SliceHeld{Shard: from.id.Shard, Round: m.Round, Inserted: m.Inserted}]
		switch holders := bits.OnesCount8(uint8(seats)); {
		case holders >= quorum:
			r.saw("calm-slices-held")
		case r.offers.newest == m.Ballot:
			r.failf("slice-not-held", "with no fault, %d certifiers hold the slice that %s offered for round %d", holders, from, m.Round)
		}
	})
}
