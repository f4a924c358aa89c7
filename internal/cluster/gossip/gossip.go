// Package gossip is the conversation by which the chain of rosters spreads: the caller shows
// its own, and the node answers with its own, having adopted the caller's if that led further.
// Nodes hold it with those whose entries may differ, and the operator with all of them.
package gossip

import (
	"context"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/transport"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// Reply is a node's answer. Nothing in it has been verified.
type Reply struct {
	// Chain is the newest that counts, if the node has one. A certifier is shown the newest that is chosen.
	Chain roster.Chain
	// Handovers lead a node that has no entry yet to the committee by which it can verify one.
	Handovers []proof.Handover `cbor:",omitempty"`
	// The rest is told only to the operator.
	Ready  bool
	Latest *wire.Latest // nil from a gateway
	// Held says that Latest is only what the node has stored: it waits to learn of any later round.
	Held bool
	// Consents is set by a certifier whose operator has approved the roster's committee.
	Consents bool
	// Log is set by a replica. It is zero if the replica cannot tell.
	Log LogReach
	// HasData is set by a replica or certifier that has caught up. Unlike Ready, it does not depend on the rounds.
	HasData bool `cbor:",omitempty"`
}

// LogReach tells which signed spends a replica has that the archive may lack.
type LogReach struct {
	First    uint64 // the first index whose spends it could archive
	Archived uint64 // the last whose spends the replica has read back from the archive
}

// CaughtUp reports whether the node is ready, or has caught up though it takes part in no rounds.
func (r *Reply) CaughtUp() bool { return r.Ready || r.HasData }

// Encode returns the reply as it is sent.
func (r *Reply) Encode() []byte {
	data, err := cbor.Marshal(r)
	if err != nil {
		panic(fmt.Sprintf("gossip: %v", err))
	}
	return data
}

// Shown returns the chain in a request that came from Call. It has not been verified.
func Shown(from roster.Node, request []byte) (*roster.Chain, error) {
	shown := new(roster.Chain)
	return shown, wire.Unmarshal(from.Role, request, shown)
}

// Call shows a chain to peer.
func Call(ctx context.Context, t *transport.Transport, peer roster.Node, shown *roster.Chain) (*Reply, error) {
	request, _ := cbor.Marshal(shown) // it is plain data
	data, err := t.Exchange(ctx, peer, request)
	if err != nil {
		return nil, err
	}
	reply := new(Reply)
	if err := wire.Unmarshal(peer.Role, data, reply); err != nil {
		return nil, fmt.Errorf("reply of %s: %w", peer.Name, err)
	}
	return reply, nil
}
