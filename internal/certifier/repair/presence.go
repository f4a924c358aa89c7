package repair

import (
	"crypto/ed25519"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
)

const (
	// lately is many times the pace at which a replica probes each seat.
	lately = 2 * time.Second
	// seatsLately outlasts the pace at which idle seats report to each other.
	seatsLately = 8 * time.Second
)

// presence knows how long each replica and learner has been silent.
//
// It counts ticks, and only those in which some other machine was heard. So a seat that
// was suspended, cut off or held back blames nobody for it, and one that has just started knows nothing.
type presence struct {
	env       loop.Env
	nodes     map[string]*silence
	seatAt    [roster.Seats]time.Duration
	anybodyAt time.Duration
}

type silence struct {
	key     ed25519.PublicKey
	heardAt time.Duration // zero if it has not been
	lasted  time.Duration
}

func newPresence(env loop.Env) presence { return presence{env: env} }

func (p *presence) follow(r *roster.Roster) {
	nodes := map[string]*silence{}
	for _, n := range append(r.Aggregators(), r.Learners()...) {
		if nodes[n.Name] = p.of(n); nodes[n.Name] == nil {
			nodes[n.Name] = &silence{key: n.Key}
		}
	}
	p.nodes = nodes
}

// of returns nil unless the node has the key that the roster gives its name.
func (p *presence) of(n roster.Node) *silence {
	if s := p.nodes[n.Name]; s != nil && s.key.Equal(n.Key) {
		return s
	}
	return nil
}

func (p *presence) note(from roster.Node) {
	switch now := p.env.Elapsed(); {
	case from.Role == roster.Certifier:
		p.seatAt[from.Index] = now
	case from.Role.HoldsShard():
		if s := p.of(from); s != nil {
			s.heardAt, s.lasted, p.anybodyAt = now, 0, now
		}
	}
}

func (p *presence) within(span, at time.Duration) bool { return at > 0 && p.env.Elapsed()-at < span }

func (p *presence) tick() {
	if p.within(lately, p.anybodyAt) {
		for _, s := range p.nodes {
			s.lasted += tickEvery
		}
	}
}

func (p *presence) silentFor(n roster.Node) time.Duration {
	if s := p.of(n); s != nil {
		return s.lasted
	}
	return 0
}

// silent allows for the tick that may have come just after the node's last word.
func (p *presence) silent(n roster.Node) bool { return p.silentFor(n) > p.env.Roster().RepairAfter() }

func (p *presence) heard(n roster.Node) bool {
	s := p.of(n)
	return s != nil && p.within(lately, s.heardAt)
}

// seatsBefore counts the seats of lower numbers that are up.
func (p *presence) seatsBefore() (count int) {
	self, _ := roster.ParseName(p.env.Name)
	for _, at := range p.seatAt[:self.Index] {
		if p.within(seatsLately, at) {
			count++
		}
	}
	return count
}
