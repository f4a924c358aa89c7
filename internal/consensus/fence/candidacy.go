package fence

import (
	"slices"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// Candidacy gathers the grants of one claim. Its owner keeps the time.
type Candidacy struct {
	env         loop.Env
	claim       Claim
	grants      [roster.Seats]*Grant
	generations Generations        // of the same
	former      [roster.Seats]bool // the mark in that grant was signed by a former key
	repeated    bool               // it has asked again at once, for grants of different generations
}

// NewCandidacy returns a candidacy that has asked nobody yet.
func NewCandidacy(env loop.Env, claim Claim) *Candidacy { return &Candidacy{env: env, claim: claim} }

// Claim is what is being asked for.
func (c *Candidacy) Claim() Claim { return c.claim }

// Ask sends the claim to each certifier that has not granted it in the newest generation that any has named.
func (c *Candidacy) Ask() {
	ask, newest := &Ask{c.claim}, slices.Max(c.generations[:])
	for seat, g := range c.grants {
		if g == nil || c.generations[seat] < newest {
			c.env.Send(roster.CertifierName(seat), ask)
		}
	}
}

// Add counts a certifier's answer, if it and the mark in it are genuine.
func (c *Candidacy) Add(from roster.Node, m *Granted) {
	seat := from.Index
	awaited := m.Claim == c.claim && seat == int(m.Grant.Seat) && (c.grants[seat] == nil || m.Generation > c.generations[seat])
	if !awaited || m.Grant.Mark != m.Mark.Position() || m.Grant.Link != m.Mark.Link {
		return
	}
	network, nodes := c.env.Network.ID, c.env.Roster()
	if !m.Grant.valid(network, nodes, c.claim, m.Generation) {
		return
	}
	former := !m.Mark.current(network, nodes, c.claim.Shard)
	if former && roster.Forged(m.Mark.Verify(network, nodes, c.claim.Shard)) {
		return
	}
	c.grants[seat], c.generations[seat], c.former[seat] = &m.Grant, m.Generation, former
	if _, five := c.Needed(); five && !c.repeated && c.generations.Quorum(func(seat int) bool { return c.grants[seat] != nil }) == nil {
		c.repeated = true
		c.Ask()
	}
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

// Count returns how many grants are of some kind.
func (c *Candidacy) Count(such func(Grant) bool) int {
	return count(c.grants[:], func(g *Grant) bool { return g != nil && such(*g) })
}

// Mandate returns the right to lead on five grants of one generation whose marks a log covers, or nil if it has none yet. It asks once of each grant.
func (c *Candidacy) Mandate(covers func(Grant) bool) *Mandate {
	seats := c.generations.Quorum(func(seat int) bool { return c.grants[seat] != nil && covers(*c.grants[seat]) })
	if seats == nil {
		return nil
	}
	t := &Mandate{Claim: c.claim, Generation: c.generations[seats[0]]}
	for _, seat := range seats {
		t.Grants = append(t.Grants, *c.grants[seat])
	}
	return t
}
