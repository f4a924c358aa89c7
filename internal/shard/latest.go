package shard

import "keelstone.example/keelstone/internal/cluster/wire"

// Latest returns the newest stored round, with the handovers that lead to it.
func (r *Replica) Latest() wire.Latest {
	return wire.Latest{Round: r.rounds.Latest(), Handovers: r.rounds.Handovers()}
}

// Learn takes a certified round that the certifiers may not know of. The replica answers
// nothing until it has applied it. The certifiers' marks may be as old as their rounds, so
// the replica also keeps itself from leading until its log reaches that round's cut.
func (r *Replica) Learn(latest *wire.Latest) error {
	self, _ := r.env.Roster().Node(r.env.Name)
	if span, born := latest.Round.Cut.Of(r.shard); born {
		r.mustReach = span.Position
	}
	r.Handle(self, latest)
	return nil
}
