package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
)

// A leader dies with a spend that no seat has noted, and its successor's first mark has no dues. A seat
// that has missed rounds would guess too early a deadline for it, so that gateways could deny that it is pending.
func TestAnInheritedSpendIsAcceptedOnlyOnceFiveSeatsKnowItsDeadline(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	n.certify(1, 1)
	old, told := n.leader(0), 4
	n.Hook = func(p *simloop.Packet) {
		switch m := p.Message.(type) {
		case *ballot.Prepare:
			p.Drop = true
		case *fence.Note:
			seat, _ := n.Roster.Node(p.To.Name)
			p.Drop = p.From.Name == old || m.KnowsDues && seat.Index >= told
		}
	}
	spend := n.fresh(1)
	n.submit(spend...)
	n.Run(200 * time.Millisecond)
	n.Node(old).Kill()
	n.until("a successor has the spend", func() bool {
		for _, node := range roster.Except(n.Roster.Replicas(0), old) {
			if term := n.replica(node.Name).term; term != nil && term.admitter.Pending() == 1 {
				return true
			}
		}
		return false
	})
	n.Run(100 * time.Millisecond)
	retry := n.submit(spend...)
	if n.Run(500 * time.Millisecond); accepted(retry[0]) {
		t.Fatal("it is accepted, though only four seats know its deadline")
	}
	told = 5
	if n.Run(500 * time.Millisecond); !accepted(retry[0]) {
		t.Fatal("it is not accepted, though five seats know its deadline")
	}
}
