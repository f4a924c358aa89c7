package propose

import (
	"crypto/sha256"
	"slices"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// Bytes between sites are the dearest. So where two of a slice's five seats share a far site, one forwards to the other.
//
// That gives a lying forwarder no more power over a slice than it has by attesting late. It could make its neighbour
// look slow, so the rota ends the arrangement before either seat has been charged much.

// recipient is a node that is sent entries and parts.
type recipient struct {
	name string
	far  bool
	// neighbour, if set, gets its copy by way of this one.
	neighbour           string
	seat, neighbourSeat int
}

type audience []recipient

// audienceOf returns the nodes that check for some seats. Only the five of a choice forward: a light
// shard has few bytes to save, and one that has called its reserves has no time to lose.
func (p *Proposer) audienceOf(seats ballot.Seats) (a audience) {
	nodes, rota, now := p.env.Roster(), &p.staffing.rota, p.env.Elapsed()
	names := p.cfg.Routes.BySeat()
	for turn := range proof.CommitteeSize {
		seat := (turn + int(rota.shard)) % proof.CommitteeSize // so that neighbours share the work
		if names[seat] == "" || !seats.Has(seat) {
			continue
		}
		r := recipient{name: names[seat], seat: seat, far: !nodes.SameSite(p.env.Name, names[seat])}
		i := slices.IndexFunc(a, func(first recipient) bool {
			return first.neighbour == "" && nodes.SameSite(first.name, r.name) && rota.mayForward(first.seat, seat, now)
		})
		if r.far && i >= 0 && seats.Len() == proof.Quorum {
			a[i].neighbour, a[i].neighbourSeat = r.name, seat
		} else {
			a = append(a, r)
		}
	}
	return a
}

func (a audience) forwards() bool {
	return slices.ContainsFunc(a, func(r recipient) bool { return r.neighbour != "" })
}

// digestFor returns the hash that a neighbour needs, or zero if the data will not be forwarded.
func (a audience) digestFor(data []byte) proof.Hash {
	if !a.forwards() || len(data) > wire.MaxForwarded {
		return proof.Hash{}
	}
	return sha256.Sum256(data)
}

func (a audience) sendPart(l loop.Loop, m *wire.SlicePart, digest proof.Hash) {
	for _, r := range a {
		if r.neighbour == "" || digest.IsZero() {
			r.sendEach(l, m)
			continue
		}
		onward := *m
		onward.Onward = &wire.Onward{To: r.neighbour, Digest: digest}
		l.Send(r.name, &onward)
		l.Send(r.neighbour, &wire.Expect{From: r.name, Digest: digest, Part: m})
	}
}

// sendAhead adds the spends' x coordinates within the leader's site. They save a checker a third of
// its work on signatures, for a tenth more bytes. Between sites, bytes are scarcer than processor time.
func (a audience) sendAhead(l loop.Loop, m *wire.Ahead, xs []byte) {
	near, digest := *m, a.digestFor(m.Data)
	near.Xs = xs
	for _, r := range a {
		switch {
		case !r.far && xs != nil:
			l.Send(r.name, &near)
		case r.neighbour == "" || digest.IsZero():
			r.sendEach(l, m)
		default:
			onward := *m
			onward.Onward = &wire.Onward{To: r.neighbour, Digest: digest}
			l.Send(r.name, &onward)
			l.Send(r.neighbour, &wire.Expect{From: r.name, Digest: digest, Ahead: m})
		}
	}
}

func (r recipient) sendEach(l loop.Loop, m any) {
	if l.Send(r.name, m); r.neighbour != "" {
		l.Send(r.neighbour, m)
	}
}
