package shard

import (
	"flag"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/proof"
)

var open = flag.Bool("open", false, "also run the tests of the README's known issues, which are expected to fail")

// The liar keeps some entries from one follower until it dies, and tells that one that others, in their place, are marked.
func TestOpenALiarCannotMakeAFollowerRefuseTheTrueLog(t *testing.T) {
	if !*open {
		t.Skip("a known issue; -open runs it")
	}
	n := newNetwork(t, 2)
	n.expect(wire.Bound, n.submit(n.freshIn(1, 10)...))
	liar := n.leader(1)
	followers := roster.Except(n.Roster.Replicas(1), liar)
	victim, marked := followers[0].Name, n.replica(liar).log.Marked()
	n.Hook = func(p *simloop.Packet) { p.Drop = p.From.Name == liar && p.To.Name == victim }
	n.await("they are accepted", n.submit(n.freshIn(1, 10)...), accepted)
	from, _ := n.Roster.Node(liar)
	later := proof.Position{Term: marked.Term + 1, Index: marked.Index + 1}
	n.replica(victim).Handle(from, &shardlog.Append{Term: later.Term, AfterTerm: marked.Term, After: marked.Index, EntryTerm: later.Term, Mark: later.Index})
	n.Node(liar).Kill()
	n.Run(30 * time.Second)
	n.until("the shard takes spends", n.open)
	n.expect(wire.Bound, n.submit(n.freshIn(1, 10)...))
}
