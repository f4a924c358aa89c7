package shard

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/ledger"
)

// withholdLeaves loses every page that is sent to a replica.
func (n *network) withholdLeaves(name string) {
	n.Hook = func(p *simloop.Packet) {
		_, page := p.Message.(*wire.Leaves)
		p.Drop = page && p.To.Name == name
	}
}

func TestACopyThatNoPeerSuppliesGivesWayToTheReplicasOwnDisk(t *testing.T) {
	n := newNetwork(t, 1)
	bound := n.certify(5, 60)
	name := n.follower(0)
	n.withholdLeaves(name)
	r := n.replica(name)
	r.loader.ReloadPast(r.ledger.Round(), "a test")
	n.until("it asks for leaves", func() bool { return r.fetcher.Progress() != nil })
	n.proves(name, bound)
}

// A new replica is still fetching inherited rounds when its shard is split in
// turn, and both old shards drop the leaves that it is asking for.
func TestAFetchOfARangeThatIsGoneIsGivenUp(t *testing.T) {
	n := newNetwork(t, 1)
	bound := n.certify(5, 60)
	n.Hook = func(p *simloop.Packet) { _, p.Drop = p.Message.(*wire.SplitProgress) }
	children := n.startSplit()
	late := children[2].Name
	n.until("it is loaded", func() bool { return n.replica(late).ledger.Loaded() })
	n.Hook = func(p *simloop.Packet) { // the split waits for a round that this replica lacks
		_, page := p.Message.(*wire.Leaves)
		_, progress := p.Message.(*wire.SplitProgress)
		p.Drop = progress || page && p.To.Name == late
	}
	bound = append(bound, n.certify(1, 60)...)
	n.withholdLeaves(late)
	n.untilCededIsDropped()
	for _, node := range n.Split(1, 200) {
		n.addReplica(node.Name, nil)
	}
	for _, sibling := range children[:2] {
		n.until(sibling.Name+" drops the range", func() bool {
			return len(n.cut) == 3 && len(n.replica(sibling.Name).ledger.Missing(ledger.Span(n.cut[2]))) == 256-200
		})
	}
	if l := n.replica(late).ledger; !l.Loaded() || l.Born() {
		t.Fatal("the replica is not waiting for inherited rounds")
	}
	n.Hook = nil
	n.proves(late, bound)
}
