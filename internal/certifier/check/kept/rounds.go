package kept

import (
	"cmp"
	"io/fs"
	"slices"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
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

// Serve answers the operator or a replica.
func (k *Rounds) Serve(env loop.Env, from roster.Node, m *wire.RoundsRequest) {
	if from.Role != roster.Operator && from.Role != roster.Aggregator {
		return
	}
	first, _ := k.find(m.From)
	count := max(0, min(m.Count, wire.MaxRecent, len(k.list)-first))
	reply := &wire.Recent{Rounds: slices.Clone(k.list[first : first+count])}
	if count > 0 && first+count < len(k.list) {
		reply.Tie = k.tie(reply.Rounds[count-1].Block)
	}
	env.Send(from.Name, reply)
}

func (k *Rounds) find(number uint64) (at int, found bool) {
	return slices.BinarySearchFunc(k.list, number, func(r chain.Round, number uint64) int { return cmp.Compare(r.Header.Round, number) })
}

// tie leads from a round to the newest. It is nil if a round that it needs was missed.
func (k *Rounds) tie(from chain.Block) *proof.Consistency {
	newest := k.list[len(k.list)-1].Checkpoint()
	path, err := chain.HistoryPath(from, newest.Round, func(number uint64) (chain.Block, error) {
		at, found := k.find(number)
		if !found {
			return chain.Block{}, fs.ErrNotExist
		}
		return k.list[at].Block, nil
	})
	if err != nil {
		return nil
	}
	return &proof.Consistency{From: from.Header, To: newest, Path: path}
}
