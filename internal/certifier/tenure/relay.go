package tenure

import (
	"fmt"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// Rounds need five seats that reach the sequencer, and no link between any two of them. A lease must need
// no more. So a certifier that runs short of grants also asks by way of the candidates, one of which is the sequencer.
//
// What goes that way is signed, for the key and instance of both ends. So it counts exactly where a
// connection between the two would have been accepted, and a replica can only drop, delay or repeat it.

const (
	relayDomain = "keelstone/tenure1"
	// staleAfter is the age of a grant whose renewal has gone unanswered. Most of the lease is then left for the detour.
	staleAfter = 2 * renewEvery
	relayEvery = time.Second
)

// askByRelay sends a request to the peers whose grants are stale, if the others are too few.
func (t *Tenure) askByRelay(m *Request) {
	fresh := func(g Grant) bool { return g.Sent.Within(staleAfter, m.Sent) }
	if !t.admitted || m.Sent.Elapsed < t.relayedAt+relayEvery || t.count(fresh) >= grantsNeeded {
		return
	}
	t.relayedAt = m.Sent.Elapsed
	for _, peer := range roster.Except(t.env.Roster().Certifiers(), t.env.Name) {
		if !fresh(t.grants[peer.Index].Grant) {
			t.wrap(peer, m, func(relay *wire.SeatRelay) { loop.Broadcast(t.env, t.env.Roster().Candidates(), relay) })
		}
	}
}

func (t *Tenure) onRelay(via roster.Node, m *wire.SeatRelay) {
	from, _ := t.env.Roster().Node(m.From)
	// Each pair has its own ration of signature checks, so that neither a seat nor a replica can use up another's.
	if from.Role != roster.Certifier || from.Name == t.env.Name || !t.relays.Take(via.Name+" "+from.Name, t.env.Elapsed()) {
		return
	}
	if !from.SignedNow(t.statement(from.Move(), t.self, m.Head), m.Signature[:]) {
		return
	}
	inner, _ := wire.Decode(roster.Certifier, m.Head, nil)
	switch inner := inner.(type) {
	case *Request:
		if grant := t.grant(from, inner); grant != nil {
			t.wrap(from, grant, func(relay *wire.SeatRelay) {
				if t.cfg.Member == nil || t.cfg.Member() {
					t.env.Send(via.Name, relay)
				}
			})
		}
	case *Grant:
		t.onGrant(from, inner)
	}
}

// wrap signs a message for a peer. A grant runs from when its request was sent, so a slow signature only shortens it.
func (t *Tenure) wrap(to roster.Node, m any, send func(*wire.SeatRelay)) {
	head := wire.NewRelay(t.env.Name, to.Name, m).Head
	t.env.Sign(to.Name, func(signatures []proof.Signature) {
		if signatures != nil {
			send(&wire.SeatRelay{From: t.env.Name, To: to.Name, Head: head, Signature: signatures[0]})
		}
	}, t.statement(t.self, to.Move(), head))
}

func (t *Tenure) statement(from, to roster.Move, head []byte) []byte {
	statement := fmt.Appendf(nil, "%s %s ", relayDomain, t.env.Network.ID)
	for _, end := range []roster.Move{from, to} {
		statement = fmt.Appendf(statement, "%d:%s:%d ", end.Seat, end.Key, end.Instance)
	}
	return append(statement, head...)
}
