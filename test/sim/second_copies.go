package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/certifier/tenure"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// SecondCopies is an honest certifier that is started again on an empty disk beside two liars, while its first process runs on and
// never learns of that. Each then gets two honest seats and both liars: no "unspent" may be stale, and the first must lose its lease.
const SecondCopies = 176 * themeSeeds

func init() { addStory(SecondCopies, story{plan: (*plan).planSecondCopy, assents: true}) }

func (p *plan) planSecondCopy(uint64) {
	p.mode, p.replicas, p.certifyDelay, p.stormTime = third, 3, 0, tenure.Lease+15*time.Second
	p.shards = min(p.shards, 2)
	p.story = func(r *run) {
		for _, liar := range r.machinesWhere(func(m *machine) bool { return r.lies(m.Node) }) {
			liar.lie = signsAnything
		}
		r.later(r.between(3*time.Second, 5*time.Second), r.startSecondCopy)
	}
}

func (r *run) startSecondCopy() {
	seats := r.honestSeats()
	s := &seatMove{run: r, old: r.certifiers()[r.plan.restored], unaware: seats[0], approvers: seats[1:]}
	r.injected("certifier-started-twice", s.old)
	s.moved = &machine{run: r, id: s.old.id, doubt: new(doubt), loss: &loss{round: r.rounds.number() + 2}}
	s.moved.Node = r.AddStopped(s.old.Name, s.moved.boot)
	r.machines[slices.Index(r.machines, s.old)] = s.moved
	s.moved.Restart()
	r.raise(r.plan.stormTime, &r.storm.widespread)

	var silentFrom time.Duration
	r.meddle(r.plan.stormTime, func(p *simloop.Packet) {
		s.keepFirstCopy(p)
		if p.From == s.old.Node && silentFrom > 0 && r.Elapsed() > silentFrom && speaksForSeat(p.Message) {
			r.failf("two-instances", "the first %s sends %T, a lease after the second has joined", s.old, p.Message)
		}
	})
	r.once(s.moved.Intact, func() {
		r.saw("second-copies-that-join")
		silentFrom = r.Elapsed() + tenure.Lease
		r.later(r.between(time.Second, 3*time.Second), s.divide)
		r.later(tenure.Lease, func() { r.lookUpFor(2*time.Second, r.gateway.randomHash) })
	})
	r.later(r.plan.stormTime-time.Second, s.old.Kill)
}

// keepFirstCopy lets the first process exchange only leases and polls. The gateway hears it in the second's place, and
// the liars confirm in its generation.
func (s *seatMove) keepFirstCopy(p *simloop.Packet) {
	switch m := p.Message.(type) {
	case *tenure.Request, *tenure.Grant:
	case *wire.Poll, *wire.Status:
		p.Drop = p.Drop || p.From == s.moved.Node || p.To == s.moved.Node
	case *wire.PollAnswer:
		if s.lies(p.From) && !m.Root.IsZero() {
			lie := *m
			lie.Generation = s.old.Env.Entry().Generation()
			lie.Sign(s.Network.ID, p.From.Key)
			p.Message = &lie
		}
	default:
		p.Drop = p.Drop || p.From == s.old.Node || p.To == s.old.Node
	}
}
