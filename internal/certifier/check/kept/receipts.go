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

// take notes a replica's word. It returns the round up to which a roster.Quorum of some groups of
// replicas have read back what they archive, from the place that the roster names.
func (all receipts) take(r *roster.Roster, from roster.Node, m *wire.Archived, groups ...[]roster.Node) (round uint64) {
	all[from.Name] = receipt{from.Key, *m}
	read := func(n roster.Node) uint64 {
		if said := all[n.Name]; bytes.Equal(said.key, n.Key) && said.Place == r.Archive && said.Based {
			return said.Round
		}
		return 0
	}
	for _, one := range slices.Concat(groups...) {
		if own := read(one); own > round && roster.Quorum(groups, func(n roster.Node) bool { return read(n) >= own }) {
			round = own
		}
	}
	return round
}
