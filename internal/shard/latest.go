package shard

import "keelstone.example/keelstone/internal/cluster/wire"

// Latest returns the newest stored round, with the handovers that lead to it.
func (r *Replica) Latest() wire.Latest {
	return wire.Latest{Round: r.rounds.Latest(), Handovers: r.rounds.Handovers()}
}

// Learn takes a certified round that the certifiers may not know of. The replica answers
// nothing until it has applied it. Of a thin round it takes only the cut, for holdsCertified.
func (r *Replica) Learn(latest *wire.Latest) error {
	self, _ := r.env.Roster().Node(r.env.Name)
	if span, born := latest.Round.Cut.Of(r.shard); born {
		r.mustReach = span.Position
	}
	r.shown = max(r.shown, latest.Round.Header.Round)
	r.Handle(self, latest)
	return nil
}

// holdsCertified reports whether the log reaches the newest certified cut, however the replica came
// to know of that. The certifiers' marks ensure as much, unless they are back on old disks too.
func (r *Replica) holdsCertified() bool {
	cut, known := r.rounds.CertifiedCut()
	span, _ := cut.Of(r.shard)
	return known && r.log.Reaches(span.Position) && r.log.Reaches(r.mustReach)
}

// seekCertified lets a replica that may not stand find out whether any other may.
func (r *Replica) seekCertified() {
	cut, _ := r.rounds.CertifiedCut()
	span, _ := cut.Of(r.shard)
	r.log.Seek(span.Position)
}

// OutOfRoom reports whether the replica lacks the next round only because its disk is full.
func (r *Replica) OutOfRoom() bool { return r.rounds.OutOfRoom() }
