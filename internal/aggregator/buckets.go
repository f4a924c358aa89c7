package aggregator

import (
	"keelstone.example/keelstone/internal/loop"
	"keelstone.example/keelstone/internal/roster"
	"keelstone.example/keelstone/internal/wire"
)

// A leader passes the buckets that it read for a round to its followers, a
// quarter of a round after the certificate. They then replay the round without
// reading their disks, and outside the moment when clients wait for the leader.
const minSharedRound = 4096 // leaves; smaller rounds are replayed at once

func (r *Replica) shareBuckets(o *overlay) {
	peers := r.peers()
	if len(o.Leaves()) < minSharedRound || len(peers) == 0 {
		return
	}
	r.after(r.env.Network.RoundLength/4, func() {
		r.ledger.run(func() error {
			loop.Broadcast(r.env, peers, &wire.Buckets{Round: o.Round(), Bulk: wire.Bulk{Data: o.Opened()}})
			return nil
		}, func(error) {})
	})
}

func (r *Replica) takeBuckets(from roster.Node, m *wire.Buckets) {
	l := r.ledger
	if from.Shard != r.shard || !l.loaded() || m.Round != l.round()+1 || l.offering {
		return
	}
	l.offering = true
	l.run(func() error { l.tree.Offer(m.Data); return nil }, func(error) {
		l.offering, l.offered = false, m.Round
		r.advance()
	})
}

// awaitsBuckets reports whether a follower should wait for its leader's buckets
// before it replays the next round.
func (r *Replica) awaitsBuckets() bool {
	l := r.ledger
	round, span := l.next.Header.Round, r.spanOf(l.next.Cut)
	if r.term != 0 || round < r.rounds.number() || span.Index > l.tail.end() || l.offered >= round {
		return false
	}
	spends := 0
	for _, e := range l.tail.between(l.span.Index, span.Index) {
		spends += len(e.leaves)
	}
	return spends >= minSharedRound && (l.offering || r.rounds.age() < r.env.Network.RoundLength/2)
}
