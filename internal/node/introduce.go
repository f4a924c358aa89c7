package node

import (
	"crypto/ed25519"

	"github.com/fxamacker/cbor/v2"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/ops/rollback"
	"keelstone.example/keelstone/proof"
)

// holder is the gate that knows a node's newest round, and the loop that it runs on.
type holder struct {
	gate   *rollback.Gate
	runner *loop.Runner
}

// handovers returns those that lead to the node's newest round.
func (n *node) handovers() []proof.Handover {
	if latest := n.lately(); latest != nil {
		return latest.Handovers
	}
	return nil
}

// lately returns the node's newest round, or nil while it starts.
func (n *node) lately() *wire.Latest {
	if h := n.holder.Load(); h != nil {
		return h.gate.Lately()
	}
	return nil
}

// epoch returns the newest that the node knows of.
func (n *node) epoch() ballot.Epoch { return ballot.CurrentEpoch(n.folder.Network, n.handovers()) }

// introduction is what a node shows a peer that does not list it, which may have gone back in time.
type introduction struct {
	Chain  roster.Chain
	Latest *wire.Latest
	// In a dismissal, these tell a certifier whether its key may yet be needed.
	Handovers []proof.Handover  `cbor:",omitempty"`
	Newest    *proof.Checkpoint `cbor:",omitempty"`
}

func (n *node) introduction() []byte {
	data, _ := cbor.Marshal(introduction{Chain: *n.rosters.newest.Load().shownTo(0), Latest: n.lately()}) // it is plain data
	return data
}

// dismissal is what a node shows a key that it has retired.
func (n *node) dismissal(key ed25519.PublicKey) []byte {
	shown := introduction{Chain: n.rosters.newest.Load().shownToRetired(key)}
	if latest := n.lately(); latest != nil && len(latest.Handovers) > 0 {
		shown.Handovers, shown.Newest = latest.Handovers, new(latest.Round.Checkpoint())
	}
	data, _ := cbor.Marshal(shown) // it is plain data
	return data
}

func (n *node) hearIntroduction(address string, data []byte) {
	var shown introduction
	if wire.Unmarshal(roster.Certifier, data, &shown) != nil { // a stranger gets the bounds of a node that may lie
		return
	}
	if h := n.holder.Load(); shown.Latest != nil && n.folder.Self().Role.KeepsRounds() {
		h.runner.Post(func() { h.gate.TakeFromStranger(*shown.Latest) })
	}
	if shown.Latest != nil {
		shown.Handovers = shown.Latest.Handovers
	}
	n.rosters.offer(roster.Node{Name: address}, &shown.Chain, shown.Handovers)
}
