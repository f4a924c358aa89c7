package gatewaytest

import "keelstone.example/keelstone/internal/cluster/wire"

// VoteLate sends the gateways the newest round again, with the votes of these seats.
func (n *Network) VoteLate(seats ...uint8) {
	n.Do(func() {
		n.broadcast(n.roster.Replicas(0)[0], &wire.LateVotes{Checkpoint: n.Chain.Keys.Sign(n.Chain.Latest().Header, seats...)})
	})
}
