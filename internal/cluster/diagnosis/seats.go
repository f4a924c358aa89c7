package diagnosis

import (
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// findLiars blames a seat on the word of a replica, and a replica on that of more seats than may lie.
func (e *examination) findLiars() {
	accused, seatsAgainst := map[string]bool{}, graph{}
	for _, name := range namesOf(e.servers, func(n roster.Node) bool { return measures(n) && e.clear(n.Name) }) {
		for _, s := range e.Reports[name].Symptoms {
			if s.Kind == wire.FalsePeer {
				accused[s.Peer] = true // even if it is blamed already, or a liar could hide behind a slow disk
			}
		}
	}
	for _, n := range e.Roster.Attesters() {
		if accused[n.Name] && (e.Reports[n.Name] != nil || e.hidden[n.Name]) {
			e.add(Problem{Kind: SeatFalse, Nodes: []string{n.Name}, Cause: n.Name + " sends signatures that do not verify."})
		}
		if r := e.Reports[n.Name]; r != nil {
			for _, s := range r.Symptoms {
				if s.Kind == wire.FalsePeer {
					seatsAgainst.join(s.Peer, roster.CertifierName(n.Seat()), 0)
				}
			}
		}
	}
	for _, n := range e.Roster.Aggregators() {
		if seats := len(seatsAgainst[n.Name]); seats > roster.Seats-proof.Quorum {
			e.add(Problem{Kind: ReplicaFalse, Nodes: []string{n.Name}, Cause: fmt.Sprintf("%s lately offered false changes to the tree, which %d seats refused.", n.Name, seats)})
		}
	}
}

// findLaggingSeats blames the certifiers and checkers for which leaders wait. A leader
// that waits for most of them is not believed: its own link or load is the likelier cause.
func (e *examination) findLaggingSeats() {
	g := e.graphOf(wire.LaggingSeat)
	if len(g) == 0 || e.committee().Spare() < 0 {
		return
	}
	for _, n := range e.Roster.Aggregators() {
		if len(g[n.Name]) >= proof.Quorum {
			g.remove(n.Name)
		}
	}
	for _, n := range e.Roster.Attesters() {
		if leaders, wait := g.remove(n.Name); len(leaders) > 0 {
			e.Problems = slices.DeleteFunc(e.Problems, func(p Problem) bool { return p.Node() == n.Name }) // of some of its links
			cause := fmt.Sprintf("%s is slow to check spends, or its link is too narrow for them: leaders have waited %s for it.", n.Name, about(wait))
			e.add(Problem{Kind: NodeSlow, Nodes: []string{n.Name}, Cause: cause})
		}
	}
}
