package dispatch

import (
	"hash/maphash"

	"keelstone.example/keelstone/proof"
)

// maxClaims bounds each of the two generations of claims.
const maxClaims = 1 << 16

// claim is what is kept of an accepted spend whose client has left without the
// proof. If the client comes back, that is fetched by a lookup, which an overloaded
// leader cannot refuse as it could the spend.
type claim struct {
	print     uint64 // a keyed hash of the spend
	accepted  Acceptance
	certified bool // or else its outcome was not known
}

// claims keeps the newest claims, by state.
type claims struct {
	seed         maphash.Seed
	newer, older map[proof.Hash]claim
}

func newClaims() claims {
	return claims{maphash.MakeSeed(), map[proof.Hash]claim{}, map[proof.Hash]claim{}}
}

func (cs *claims) keep(r *request, certified bool) {
	if len(cs.newer) >= maxClaims {
		clear(cs.older)
		cs.newer, cs.older = cs.older, cs.newer
	}
	cs.newer[r.ID] = claim{maphash.Comparable(cs.seed, r.Spend), r.place, certified}
}

// find returns the claim that an order is a retry of, or a poll for. One that may
// have expired by round does not count, as its spend must then be logged afresh.
func (cs *claims) find(o *Order, round uint64) (c claim, found bool) {
	c, found = cs.newer[o.ID]
	if !found {
		c, found = cs.older[o.ID]
	}
	if !found || !c.certified && c.accepted.Deadline <= round {
		return c, false
	}
	return c, o.Lookup || c.print == maphash.Comparable(cs.seed, o.Spend)
}
