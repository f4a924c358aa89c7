package shard

import (
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// relay is the loop of a replica's parts. What passes between the
// sequencer and the leader also goes by way of each follower. It is a few kilobytes
// a round. A leader that is cut off from the sequencer then misses no round, where
// finding that out and changing leader would take several.
type relay struct {
	loop.Env
	shard     uint16
	announced *wire.Certified // the last that came straight from the sequencer, until the leader has asked for it
}

// relayed reports whether a message takes that way too.
func relayed(m any) bool {
	switch m.(type) {
	case *wire.Agenda, *wire.Certified, *wire.Offer:
		return true
	}
	return false
}

// Send implements loop.Loop.
func (l *relay) Send(to string, m any) {
	l.Env.Send(to, m)
	if to != l.Name && relayed(m) {
		loop.Broadcast(l.Env, roster.Except(l.Roster().Replicas(l.shard), l.Name), wire.NewRelay(l.Name, to, m))
	}
}

// passOn sends the leader what a follower has heard from the sequencer.
func (l *relay) passOn(from roster.Node, m any, leader string) {
	following := leader != "" && leader != l.Name
	round, isRound := m.(*wire.Certified)
	if isRound {
		l.announced = round
	}
	switch {
	case !following || from.Name == leader:
	case isRound:
		l.Env.Send(leader, &wire.Relay{Round: round.Round.Header.Round})
	case relayed(m):
		l.Env.Send(leader, wire.NewRelay(from.Name, leader, m))
	}
}

// takeRoundNumber takes a follower's offer of a round, or the leader's wish for it. stored is this replica's newest.
func (l *relay) takeRoundNumber(peer string, m *wire.Relay, stored uint64) {
	has := l.announced != nil && l.announced.Round.Header.Round == m.Round
	switch {
	case m.Wanted && has:
		l.Env.Send(peer, wire.NewRelay(l.Name, peer, l.announced))
		l.announced = nil
	case !m.Wanted && !has && m.Round > stored:
		l.Env.Send(peer, &wire.Relay{Round: m.Round, Wanted: true})
	}
}

// takeRelay sends a message on its second hop, or takes it. Nobody is believed about
// who sent it first: an agenda counts as the sequencer's only under its signature. An offer or
// a round is taken as its carrier's own, and carries the signatures that make it count.
func (r *Replica) takeRelay(via roster.Node, wrapped *wire.Relay) {
	if wrapped.Round != 0 {
		r.relay.takeRoundNumber(via.Name, wrapped, r.rounds.Number())
		return
	}
	if wrapped.To != r.env.Name {
		if via.Name == wrapped.From && via.Shard == r.shard {
			r.env.Send(wrapped.To, wrapped)
		}
		return
	}
	m, err := wrapped.Open()
	if err != nil || !relayed(m) {
		return
	}
	agenda, isAgenda := m.(*wire.Agenda)
	if !isAgenda {
		r.route(via, m)
		return
	}
	from, _ := r.env.Roster().Node(wrapped.From)
	if from.Role == roster.Aggregator && from.SignedNow(agenda.Statement(r.env.Network.ID, r.shard), agenda.Signature[:]) {
		r.route(from, m)
	}
}
