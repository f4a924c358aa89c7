package gossip

import (
	"math/rand/v2"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/transport"
)

// anyoneEvery is how many turns pass between calls to any node at all. Without them a roster
// could not reach a group of nodes that is cut off from all others that it works with.
const anyoneEvery = 30

// Whom returns the peer to call at a node's turn, if any is worth it. That is drawn from all
// whose rosters may differ, so one that lies about its own cannot keep the others waiting.
func Whom(t *transport.Transport, nodes *roster.Roster, turn int) (peer roster.Node, ok bool) {
	same, others := t.CompareRosters()
	if same == 0 || turn%anyoneEvery == 0 {
		others = append(others, anyOf(nodes.Servers()).Name)
	}
	if len(others) == 0 {
		return roster.Node{}, false
	}
	return nodes.Node(anyOf(others))
}

func anyOf[T any](all []T) T { return all[rand.IntN(len(all))] }
