package kept

import (
	"slices"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
)

// maxRounds is over an hour's, and takes at most 40 MB.
const maxRounds = 4096

// Rounds is the newest certified rounds that a voter has learned. Shard 0
// archives rounds, and if it is the only shard, no other disk has the last few.
// The zero Rounds is empty. It lives on the loop.
type Rounds struct {
	list []chain.Round // in order, with holes where a message was lost
}

// Add takes a verified round, which is later than any before. With no archive
// only a backup can bring a shard back, and that needs no earlier round's roots.
func (k *Rounds) Add(r *roster.Roster, round chain.Round) {
	if len(k.list) == maxRounds {
		k.list[0], k.list = chain.Round{}, k.list[1:]
	}
	switch last := len(k.list) - 1; {
	case r.Archive == "":
		round.Roots = nil
	case last >= 0 && !k.list[last].Thin() && k.list[last].Header.Root == round.Header.Root:
		round.Roots = k.list[last].Roots
	}
	k.list = append(k.list, round)
}

// Serve answers the operator with the rounds that it has of those asked for.
func (k *Rounds) Serve(l loop.Loop, from roster.Node, m *wire.RoundsRequest) {
	if from.Role != roster.Operator {
		return
	}
	reply := &wire.Rounds{ID: m.ID}
	if first := slices.IndexFunc(k.list, func(r chain.Round) bool { return r.Header.Round >= m.From }); first >= 0 {
		count := max(0, min(m.Count, wire.MaxRounds, len(k.list)-first))
		reply.Rounds = slices.Clone(k.list[first : first+count])
	}
	l.Send(from.Name, reply)
}
