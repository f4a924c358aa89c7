package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/sys/disk"
)

// effort is what it took for some replicas to catch up.
type effort struct {
	took  time.Duration
	reads int // of leaves on disk, by every replica
}

func (e effort) String() string { return fmt.Sprintf("%v and %d reads", e.took, e.reads) }

// spread certifies the same number of spends, over any number of rounds.
func (n *network) spread(rounds int) []*request {
	const spends = 1600
	var all []*request
	for range rounds {
		all = append(all, n.submit(n.fresh(spends/rounds)...)...)
		n.Run(n.Network.RoundLength)
	}
	return n.expect(wire.Bound, all)
}

// catchUp runs the network until the nodes are born and ready, and checks what they then prove.
func (n *network) catchUp(nodes []roster.Node, bound []*request) (e effort) {
	n.t.Helper()
	reads, start := 0, n.Elapsed()
	for _, node := range n.Roster.Aggregators() {
		n.Node(node.Name).Disk.SetHook(func(op disk.Op, name string) error {
			if op == disk.OpRead && strings.HasPrefix(name, ledger.Dir) {
				reads++
			}
			return nil
		})
	}
	for _, node := range nodes {
		r := n.replica(node.Name)
		n.until(node.Name+" has caught up", func() bool { return r.Ready() && r.ledger.Born() })
	}
	e = effort{n.Elapsed() - start, reads}
	n.proves(nodes[0].Name, bound)
	return e
}

// deafen has some replicas hear no other for a while.
func (n *network) deafen(nodes []roster.Node, d time.Duration) {
	until := n.Elapsed() + d
	n.Hook = func(p *simloop.Packet) {
		toThem := slices.ContainsFunc(nodes, func(node roster.Node) bool { return node.Name == p.To.Name })
		p.Drop = toThem && n.replica(p.From.Name) != nil && n.Elapsed() < until
	}
}

// copyAndStop starts a split, and kills the new replicas once they have their first copy.
func (n *network) copyAndStop(parent uint16, first uint8) []roster.Node {
	n.Hook = func(p *simloop.Packet) { _, p.Drop = p.Message.(*wire.SplitProgress) }
	children := n.Split(parent, first)
	for _, node := range children {
		n.addReplica(node.Name, nil)
		n.until(node.Name+" has copied", func() bool { return n.replica(node.Name).ledger.Loaded() })
		n.Node(node.Name).Kill()
	}
	n.Hook = nil
	return children
}

// effortsAfter measures each way of being far behind, by some number of rounds.
func effortsAfter(t *testing.T, rounds int) map[string]effort {
	n := newNetworkOf(t, simloop.Options{Shards: 2, RoundLength: 100 * time.Millisecond})
	stopped := n.copyAndStop(1, 200)
	follower, _ := n.Roster.Node(n.follower(0))
	n.Node(follower.Name).Kill()
	bound := n.spread(rounds)

	restart := func(nodes ...roster.Node) effort {
		for _, node := range nodes {
			n.Node(node.Name).Restart()
		}
		return n.catchUp(nodes, bound)
	}
	efforts := map[string]effort{}
	efforts["a follower that was down"] = restart(follower)
	efforts["a new shard that was down"] = restart(stopped[0], stopped[1])
	efforts["a new replica that missed its shard's birth"] = restart(stopped[2])

	n.Node(follower.Name).Kill()
	n.Node(follower.Name).Disk = disk.NewMem()
	n.deafen([]roster.Node{follower}, 3*time.Second)
	efforts["an empty follower that hears nothing at first"] = restart(follower)

	children := n.startSplit()
	n.deafen(children, 3*time.Second)
	efforts["a new shard that hears nothing at first"] = n.catchUp(children, bound)
	return efforts
}

func TestCatchingUpFollowsTheDataAndNotTheRounds(t *testing.T) {
	t.Parallel()
	few, many := effortsAfter(t, 80), effortsAfter(t, 400)
	for who := range few {
		t.Logf("%s: %v after 80 rounds, and %v after 400", who, few[who], many[who])
		if many[who].took > few[who].took+700*time.Millisecond || many[who].reads > few[who].reads*3/2 {
			t.Errorf("for %s, the same leaves cost more when they came in more rounds", who)
		}
	}
}

// The gap is too short for a skip, and a pass over a peer's disk for each round would be the cost.
func TestANewShardFetchesTheRoundsThatItMissedInOnePass(t *testing.T) {
	n := newNetworkOf(t, simloop.Options{RoundLength: 100 * time.Millisecond})
	children := n.copyAndStop(0, splitAt)
	bound, missed := n.spread(20), n.round
	passes := map[uint64]bool{}
	n.Hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*wire.LeavesRequest); ok && m.From <= missed {
			passes[m.To] = true
		}
	}
	n.Node(children[0].Name).Restart()
	n.Run(time.Second)
	if len(passes) != 1 {
		t.Fatalf("20 rounds took %d passes", len(passes))
	}
	n.Node(children[1].Name).Restart()
	n.catchUp(children[:2], bound)
}

// Each skip takes so long that the replica is again far behind when it ends.
func TestANewShardThatLoadsSlowlyIsStillBorn(t *testing.T) {
	t.Parallel()
	n := newNetworkOf(t, simloop.Options{RoundLength: 100 * time.Millisecond})
	children := n.copyAndStop(0, splitAt)
	bound := n.spread(80)
	n.Hook = func(p *simloop.Packet) {
		if _, ok := p.Message.(*wire.Leaves); ok && !n.replica(p.To.Name).ledger.Loaded() {
			p.Delay = 400 * time.Millisecond
		}
	}
	for _, node := range children {
		n.Node(node.Name).Restart()
	}
	n.catchUp(children, bound)
}
