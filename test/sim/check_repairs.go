package sim

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// silences has, for each process of a seat and each replica's key, how long the one has gone without a message from the other.
type silences map[listener]*gap

type listener struct {
	seat *life
	key  proof.PublicKey
}

type gap struct{ heardAt, longest time.Duration }

// noteHeard takes each message that reaches a seat. s may be nil.
func (s *spares) noteHeard(l *life, from roster.Node, message any) {
	if _, hint := message.(*wire.Disconnected); s == nil || hint || !l.m.certifies() || from.Role != roster.Aggregator {
		return
	}
	g := s.silences.of(l, from)
	g.longest, g.heardAt = max(g.longest, l.Elapsed()-g.heardAt), l.Elapsed()
}

func (s silences) of(seat *life, replica roster.Node) *gap {
	key := listener{seat, proof.PublicKey(replica.Key)}
	if s[key] == nil {
		s[key] = new(gap)
	}
	return s[key]
}

// missedBy counts the honest seats that have at some time gone without a replica for long enough, in one life.
func (s *spares) missedBy(replica roster.Node) (seats int) {
	for _, m := range s.certifiers() {
		missed := m.life.Elapsed()-s.silences.of(m.life, replica).heardAt >= roster.LeastRepairAfter
		for key, g := range s.silences {
			if key.seat.m == m && key.key == proof.PublicKey(replica.Key) {
				// A life that has ended may have missed it until then.
				missed = missed || g.longest >= roster.LeastRepairAfter || key.seat != m.life && m.life.born-key.seat.born-g.heardAt >= roster.LeastRepairAfter
			}
		}
		if missed && m.lie == honest {
			seats++
		}
	}
	return seats
}

// checkStep requires that no replica loses its place, or has it closed, unless the operator has asked for that or
// three honest seats have missed it. That no accepted spend goes with it is for the other checks to find.
func (s *spares) checkStep(was, is *roster.Roster) {
	for _, l := range is.Learners() {
		before, listed := was.Learner(l.Shard, l.Index)
		holder, _ := was.Node(l.Place())
		if begins := !listed || l.Closing && !before.Closing; begins && !was.Planned(l.Shard, l.Index) && s.missedBy(holder) < quorum-2 {
			s.failf("replaced-unsilent", "roster %d moves against %s, which too few seats have missed", is.Version, holder.Name)
		}
		if l.Closing && !before.Closing {
			s.saw("closings")
		} else if before.Closing && !l.Closing {
			s.saw("reopenings")
		}
	}
	for _, l := range was.Learners() {
		if _, kept := is.ByKey(l.Key); !kept {
			s.saw("dropped-learners")
		}
	}
}
