package fence

import (
	"slices"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// Candidacy gathers the grants of one claim. Its owner keeps the time.
type Candidacy struct {
	env    loop.Env
	claim  Claim
	grants [roster.Seats]*Grant
	former [roster.Seats]bool // the mark in that grant was signed by a former key
}

// NewCandidacy returns a candidacy that has asked nobody yet.
func NewCandidacy(env loop.Env, claim Claim) *Candidacy {
	return &Candidacy{env: env, claim: claim}
}

// Claim is what is being asked for.
func (c *Candidacy) Claim() Claim { return c.claim }

// Ask sends the claim to each certifier that has not granted it.
func (c *Candidacy) Ask() {
	ask := &Ask{c.claim}
	for seat, g := range c.grants {
		if g == nil {
			c.env.Send(roster.CertifierName(seat), ask)
		}
	}
}

// Add counts a certifier's answer, if it and the mark in it are genuine.
func (c *Candidacy) Add(from roster.Node, m *Granted) {
	awaited := m.Claim == c.claim && from.Index == int(m.Grant.Seat) && c.grants[from.Index] == nil
	if !awaited || m.Grant.Mark != m.Mark.Position() {
		return
	}
	network, nodes := c.env.Network.ID, c.env.Roster()
	if !m.Grant.valid(network, nodes, c.claim) {
		return
	}
	former := !m.Mark.current(network, nodes, c.claim.Shard)
	if former && m.Mark.Verify(network, nodes, c.claim.Shard) != nil {
		return
	}
	c.grants[from.Index], c.former[from.Index] = &m.Grant, former
}

// Needed returns how far a log must reach to lead on the grants so far, and
// false if there are under five. It is the highest mark among the five lowest:
// any five grants include one that covers every mark noted by five.
//
// A former key's mark is left out unless three seats reach it. A liar could
// have made it up, to have the candidate give up or report its log as lost.
func (c *Candidacy) Needed() (proof.Position, bool) {
	var bySeat [roster.Seats]proof.Position
	for seat, g := range c.grants {
		if g != nil {
			bySeat[seat] = g.Mark
		}
	}
	vouched := Vouched(bySeat, proof.Position.Compare)
	var marks []proof.Position
	for seat, g := range c.grants {
		if g != nil && (!c.former[seat] || g.Mark.Compare(vouched) <= 0) {
			marks = append(marks, g.Mark)
		}
	}
	if len(marks) < proof.Quorum {
		return proof.Position{}, false
	}
	slices.SortFunc(marks, proof.Position.Compare)
	return marks[proof.Quorum-1], true
}

// Mandate returns the right of a log that ends at last to lead, or nil if it has none yet.
func (c *Candidacy) Mandate(last proof.Position) *Mandate {
	t := &Mandate{Claim: c.claim}
	for _, g := range c.grants {
		if g == nil || g.Mark.Compare(last) > 0 {
			continue
		}
		t.Grants = append(t.Grants, *g)
		if len(t.Grants) == proof.Quorum {
			return t
		}
	}
	return nil
}
