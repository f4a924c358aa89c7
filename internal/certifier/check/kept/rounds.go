package kept

import (
	"cmp"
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

// Serve answers the operator, or a replica of a restarted shard.
func (k *Rounds) Serve(env loop.Env, from roster.Node, m *wire.RoundsRequest) {
	if from.Role != roster.Operator {
		_, restarted := env.Roster().RestartOf(from.Shard)
		if from.Role != roster.Aggregator || !restarted {
			return
		}
	}
	first, _ := slices.BinarySearchFunc(k.list, m.From, func(r chain.Round, number uint64) int { return cmp.Compare(r.Header.Round, number) })
	count := max(0, min(m.Count, wire.MaxRecent, len(k.list)-first))
	env.Send(from.Name, &wire.Recent{Rounds: slices.Clone(k.list[first : first+count])})
}
