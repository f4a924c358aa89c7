package aggregator

import (
	"keelstone.example/keelstone/internal/loop"
	"keelstone.example/keelstone/internal/roster"
	"keelstone.example/keelstone/internal/wire"
)

// What passes between the sequencer and another shard's leader also goes by way
// of each of that shard's followers. It is a few kilobytes a round. A leader that
// is cut off from the sequencer then misses no round, where finding that out and
// handing over would take several.

// relayed reports whether a message takes that way too.
func relayed(m any) bool {
	switch m.(type) {
	case *wire.SliceRequest, *wire.Certified, *wire.SliceBuilding, *wire.SliceReady:
		return true
	}
	return false
}

// relayLoop is the loop of a replica outside shard 0.
type relayLoop struct {
	loop.Loop
	r *Replica
}

// Send implements loop.Loop.
func (l relayLoop) Send(to string, m any) {
	if l.Loop.Send(to, m); relayed(m) {
		loop.Broadcast(l.Loop, l.r.peers(), wire.NewRelay(l.r.env.Name, to, m))
	}
}

// passOn sends the leader what a follower has heard from the sequencer.
func (r *Replica) passOn(from roster.Node, m any) {
	if request, ok := m.(*wire.SliceRequest); ok {
		r.heardDirectly = request
	}
	if r.shard == 0 || !relayed(m) {
		return
	}
	if leader := r.log.Leader(); leader != "" && leader != r.env.Name {
		r.env.Send(leader, wire.NewRelay(from.Name, leader, m))
	}
}

// takeRelay sends a message on its second hop, or takes it as its first sender's.
func (r *Replica) takeRelay(via roster.Node, relay *wire.Relay) {
	if relay.To != r.env.Name {
		if via.Name == relay.From {
			r.env.Send(relay.To, relay)
		}
		return
	}
	from, known := r.env.Roster().Node(relay.From)
	m, err := relay.Open()
	if !known || from.Role != roster.Aggregator || err != nil || !relayed(m) {
		return
	}
	if request, ok := m.(*wire.SliceRequest); ok {
		if r.leader != nil {
			r.leader.overhear(request.Round)
		}
		if r.heardDirectly != nil && rank(request, r.heardDirectly) == 0 {
			return
		}
	}
	r.dispatch(from, m)
}
