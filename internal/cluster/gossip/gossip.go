// Package gossip is the conversation by which rosters spread: the caller shows
// its signed roster, and the node answers with its own, having adopted the
// caller's if that was newer. Nodes hold it with those whose rosters may differ,
// and the operator with all of them to publish a change.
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
	Roster []byte
	// Handovers show that a certifier has its seat.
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

// Call shows a signed roster to peer.
func Call(ctx context.Context, t *transport.Transport, peer roster.Node, signed []byte) (*Reply, error) {
	data, err := t.Exchange(ctx, peer, signed)
	if err != nil {
		return nil, err
	}
	reply := new(Reply)
	if err := wire.Unmarshal(peer.Role, data, reply); err != nil {
		return nil, fmt.Errorf("reply of %s: %w", peer.Name, err)
	}
	return reply, nil
}
