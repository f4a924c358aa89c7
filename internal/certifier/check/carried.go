package check

import (
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// maxCarriedProofs bounds each of the two generations of carried proofs, in bytes.
const maxCarriedProofs = 8 << 20

// carriedProofs keeps the newest proofs that this seat has carried. A client confirms an expiry by
// a lookup, which a proxy may give to any gateway, and only the one that took the spend has a proof to start from.
type carriedProofs struct {
	newer, older map[proof.Hash][]byte
	bytes        int // that have been put in newer
}

func (c *carriedProofs) keep(m *wire.Carried) {
	if c.newer == nil || c.bytes >= maxCarriedProofs {
		c.newer, c.older, c.bytes = map[proof.Hash][]byte{}, c.newer, 0
	}
	c.bytes += len(m.Data)
	for id, stateProof := range wire.StateProofs(m.Data) {
		c.newer[id] = stateProof
	}
}

// complete gives a kept proof to each state of a request that has none, or else leaves it out.
func (c *carriedProofs) complete(m *wire.Carry) *wire.Carry {
	whole := &wire.Carry{Round: m.Round, Roots: m.Roots}
	for id, given := range wire.StateProofs(m.Data) {
		if len(whole.Data) > maxWaitingCarries { // it is dropped anyway
			break
		}
		for _, stateProof := range [][]byte{given, c.newer[id], c.older[id]} {
			if len(stateProof) > 0 {
				whole.Data = wire.AppendStateProof(whole.Data, id, stateProof)
				break
			}
		}
	}
	return whole
}
