package dispatch

import (
	"encoding/binary"
	"hash/maphash"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// maxClaims bounds each of the two generations of claims.
const maxClaims = 1 << 16

// claim is what is kept of an accepted spend whose client has no proof that its state
// is spent. If the client comes back, the outcome is fetched by a lookup, which an
// overloaded leader cannot refuse as it could the spend.
type claim struct {
	print    uint64 // a keyed hash of the spend
	accepted Acceptance
	ending   ending
}

// ending is what was known of a spend when its request ended.
type ending uint8

const (
	unproved ending = iota
	provedCertified
	provedExpired
)

// claims keeps the newest claims, by state.
type claims struct {
	seed         maphash.Seed
	newer, older map[proof.Hash]claim
}

func newClaims() claims {
	return claims{maphash.MakeSeed(), map[proof.Hash]claim{}, map[proof.Hash]claim{}}
}

func (cs *claims) put(key proof.Hash, c claim) {
	if len(cs.newer) >= maxClaims {
		clear(cs.older)
		cs.newer, cs.older = cs.older, cs.newer
	}
	cs.newer[key] = c
}

func (cs *claims) keep(r *request, e ending) {
	c := claim{cs.printOf(r), r.place, e}
	if other, found := cs.find(r.ID); found && other.print != c.print {
		cs.put(asideKey(r.ID, other.print), other)
	}
	cs.put(r.ID, c)
}

// asideKey finds a claim whose state has another. A shard accepts one payment under any number of signatures.
func asideKey(id proof.Hash, digest uint64) proof.Hash {
	binary.BigEndian.PutUint64(id[:], digest)
	return id
}

func (cs *claims) printOf(r *request) uint64 { return maphash.Comparable(cs.seed, r.Spend) }

// findFor returns the claim of a lookup's state, or of the very spend that r repeats.
func (cs *claims) findFor(r *request) (c claim, found bool) {
	c, found = cs.find(r.ID)
	if r.Lookup || !found {
		return c, found
	}
	digest := cs.printOf(r)
	if found && c.print == digest {
		return c, true
	}
	return cs.find(asideKey(r.ID, digest))
}

func (cs *claims) find(id proof.Hash) (c claim, found bool) {
	if c, found = cs.newer[id]; !found {
		c, found = cs.older[id]
	}
	return c, found
}

// keepClaim is for a logged spend that gets its final answer.
func (d *Dispatcher) keepClaim(r *request, final *Reply) {
	switch {
	case final.Proof == nil:
		d.claims.keep(r, unproved)
	case final.Outcome == pb.Outcome_OUTCOME_EXPIRED:
		d.claims.keep(r, provedExpired)
	case final.Outcome == pb.Outcome_OUTCOME_CERTIFIED && !d.listening(r):
		d.claims.keep(r, provedCertified)
	}
}

// claimFor returns the acceptance that a request is a retry of, or a poll for. Past its deadline, a spend that
// may have expired is to be logged afresh. Its claim then counts only if nobody can do that, and the seats may yet prove its outcome.
func (d *Dispatcher) claimFor(r *request) (Acceptance, bool) {
	c, found := d.claims.findFor(r)
	switch {
	case !found:
		return Acceptance{}, false
	case c.accepted.onlyMarked && c.ending == unproved && !r.Lookup: // the leader may have accepted it by now
		return Acceptance{}, false
	case c.ending == provedCertified || c.accepted.Deadline > d.tip.CutRound():
		return c.accepted, true
	}
	mayBeCarried := d.tip.CutRound() <= wire.LoggedIn(c.accepted.Deadline)+d.view.carriedRounds
	return c.accepted, c.ending == unproved && mayBeCarried && d.leaderless(d.owners[r.ID[0]])
}

// acceptanceOf returns the place of a state's latest accepted spend, if this gateway knows of one.
func (d *Dispatcher) acceptanceOf(id proof.Hash) (Acceptance, bool) {
	if first := d.table.first(&id); first != nil && first.state.logged() {
		return first.place, true
	}
	c, found := d.claims.find(id)
	return c.accepted, found
}
