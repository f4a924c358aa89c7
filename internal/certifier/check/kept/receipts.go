package kept

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// receipts is what each replica last said of the archive, by its name.
type receipts map[string]receipt

type receipt struct {
	key ed25519.PublicKey
	wire.Archived
}

// take notes a replica's word. It returns the round up to which most of some replicas
// have read back what they archive, from the place that the roster names.
func (all receipts) take(r *roster.Roster, from roster.Node, m *wire.Archived, replicas []roster.Node) uint64 {
	all[from.Name] = receipt{from.Key, *m}
	var rounds []uint64
	for _, n := range replicas {
		if said := all[n.Name]; bytes.Equal(said.key, n.Key) && said.Place == r.Archive && said.Based {
			rounds = append(rounds, said.Round)
		}
	}
	majority := len(replicas)/2 + 1
	if len(rounds) < majority {
		return 0
	}
	slices.Sort(rounds)
	return rounds[len(rounds)-majority]
}
