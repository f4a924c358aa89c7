package tenure

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// addRelay starts one candidate. It keeps the first roster, so it goes on serving old instances.
func (r *rig) addRelay() {
	r.relay = r.AddStub(r.Roster.Candidates()[0].Name, func(from roster.Node, m any) {
		if m, ok := m.(*wire.SeatRelay); ok {
			r.relay.Env.Send(m.To, m)
		}
	})
	r.relay.Roster = r.Roster
}

func TestFiveSeatsThatReachOnlyOneCandidateKeepTheirLeases(t *testing.T) {
	r := newRig(t)
	for _, from := range r.Roster.Certifiers() {
		for _, to := range r.Roster.Certifiers() {
			r.Cut(from.Name, to.Name)
		}
	}
	r.RunUntil(3*Lease, func() bool {
		r.want(true, "with no link between seats", r.first...)
		return false
	})
}

func TestARelayedGrantCountsOnlyWhereAConnectionWould(t *testing.T) {
	r := newRig(t)
	asker, other := r.first[0], r.first[2]
	asker.Roster = r.Roster
	seats, via := r.Roster.Certifiers(), r.Roster.Candidates()[0]
	unlisted := r.move(1)[0]
	r.Isolate(asker.Name)
	r.run(Lease)

	counts := func(by *instance, to roster.Node) bool {
		grant := Grant{Nonce: asker.nonce, Sent: asker.now()}
		by.wrap(to, &grant, func(m *wire.SeatRelay) {
			m.To = asker.Name
			asker.Handle(via, m)
		})
		return asker.grants[by.self.Seat].Grant == grant
	}
	if counts(other, seats[honestSeats]) {
		t.Error("a liar has asked in another's place")
	}
	if counts(unlisted, seats[0]) {
		t.Error("an instance that the asker's roster lacks has granted")
	}
	if !counts(other, seats[0]) {
		t.Error("a true grant does not count")
	}
}
