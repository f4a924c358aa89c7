package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// DividedSeats is Repairs, in which some seats never hear half of the spares or their learners while the storm lasts,
// and a thief has those spares offer each seat another key, or one that is in use.
const DividedSeats = 132 * themeSeeds

func init() {
	addStory(DividedSeats, story{archived: true, plan: func(p *plan, _ uint64) {
		p.planRepairs(pair, (*spares).divideSeats)
		p.faultGap = max(p.faultGap, time.Second)
	}})
}

func (s *spares) divideSeats() {
	deaf, stolen := s.some(2+s.Rand().IntN(3), s.certifiers()), s.hosts[:len(s.hosts)/2]
	s.injected("seats-divided", len(deaf))
	s.meddle(s.plan.stormTime, func(p *simloop.Packet) {
		from, _ := s.Roster.Peer(p.From.Name)
		at := slices.IndexFunc(stolen, func(h *host) bool { return h.machine.Name == from.On })
		if at < 0 || from.Role == roster.Aggregator {
			return
		}
		p.Drop = p.Drop || slices.ContainsFunc(deaf, func(m *machine) bool { return m.Node == p.To })
		if report, ok := p.Message.(*wire.MachineReport); ok {
			m, _ := s.Roster.Machine(from.On)
			key := s.keyFor(m.Name, m.Serial, p.To.Name)
			s.keys[publicOf(key)] = key
			offered := either(at%3 == 0, s.Keys[roster.CertifierName(0)], key)
			p.Message = &wire.MachineReport{Version: report.Version, FreeBytes: report.FreeBytes, Offers: []roster.Offer{roster.NewOffer(s.Network.ID, m, offered, stolen[at].Key)}}
		}
	})
	s.storm()
}
