package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/store/history"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

func keepFewRoots(t *testing.T) {
	usual := history.KeptRoots
	history.KeptRoots = 4
	t.Cleanup(func() { history.KeptRoots = usual })
}

// certifyIn spends new states of one shard, for some rounds.
func (n *network) certifyIn(shard uint16, rounds int) (bound []*request) {
	span, _ := n.cut.Of(shard)
	for range rounds {
		var spends []proof.Spend
		for source := 0; len(spends) < 10; source++ {
			if s := n.sign([]int{len(n.requests), source}, "payload"); ledger.Span(span).Has(s.StateID()[0]) {
				spends = append(spends, s)
			}
		}
		bound = append(bound, n.expect(wire.Bound, n.submit(spends...))...)
	}
	return bound
}

func TestAWholeShardComesBackThroughThinRounds(t *testing.T) {
	keepFewRoots(t)
	n := newNetwork(t, 2)
	b := n.startArchive()
	bound := n.certify(10, 40)
	for _, node := range n.Roster.Replicas(1) {
		n.Node(node.Name).Kill()
	}
	bound = append(bound, n.certifyIn(0, 20)...)
	if old, err := n.replica(n.leader(0)).rounds.Get(n.round - 10); err != nil || !old.Thin() {
		t.Fatalf("the round is not thin: %v", err)
	}
	for _, node := range n.Roster.Replicas(1) {
		n.Node(node.Name).Restart()
	}
	n.until("every shard takes spends", n.open)
	bound = append(bound, n.certify(3, 40)...)
	for _, node := range n.Roster.Replicas(1) {
		n.proves(node.Name, bound)
	}
	n.checkWholeArchive(b, bound)
}

func TestAReplicaIsRebuiltFromThinRounds(t *testing.T) {
	keepFewRoots(t)
	n := newNetwork(t, 1)
	bound, follower := n.certify(20, 20), n.follower(0)
	n.rebuild(follower)
	n.proves(follower, bound)
}

func TestEveryReplicaLosesItsRoots(t *testing.T) {
	n := newNetwork(t, 1)
	bound := n.certify(10, 20)
	for _, node := range n.Roster.Replicas(0) {
		n.Node(node.Name).Kill()
		n.must(n.Node(node.Name).Disk.Remove(rounds.Dir + "/" + history.RootsFile))
	}
	for _, node := range n.Roster.Replicas(0) {
		n.Node(node.Name).Restart()
	}
	n.until("every shard takes spends", n.open)
	n.proves(n.follower(0), append(bound, n.certify(2, 20)...))
}

func TestWrongLeavesOfAThinRoundAreNotMergedIfTheShardHasNotMovedSince(t *testing.T) {
	keepFewRoots(t)
	n := newNetwork(t, 2)
	name := n.follower(1)
	n.Hook = func(p *simloop.Packet) {
		_, entry := p.Message.(*shardlog.Append)
		p.Drop = entry && p.To.Name == name
	}
	missed := n.expect(wire.Bound, n.submit(n.freshIn(1, 1)...))[0].answer
	n.certifyIn(0, 10)
	r := n.replica(name)
	if round, err := r.rounds.Get(missed.Round); err != nil || !round.Thin() || r.ledger.Round() >= missed.Round {
		t.Fatalf("the round is not thin, or is applied: %v", err)
	}
	merge := func(payload proof.Hash) error {
		f := r.ledger.Store().Fill(missed.ID[0], missed.Round)
		n.must(f.Add([]proof.Leaf{{ID: missed.ID, Payload: payload, Round: missed.Round}}))
		return f.Commit()
	}
	if merge(hashOf("forged")) == nil {
		t.Fatal("a forged leaf was merged")
	}
	n.must(merge(missed.Payload))
}

// The follower misses two of its shard's rounds, and the first has lost its roots by the time that it is copied.
func TestWrongLeavesOfAThinRoundAreNotMergedThoughTheShardHasMovedSince(t *testing.T) {
	keepFewRoots(t)
	n := newNetwork(t, 2)
	name := n.follower(1)
	n.Hook = func(p *simloop.Packet) {
		_, entry := p.Message.(*shardlog.Append)
		p.Drop = entry && p.To.Name == name
	}
	missed := n.expect(wire.Bound, n.submit(n.freshIn(1, 1)...))[0].answer
	n.certifyIn(1, 1)
	n.certifyIn(0, 10)
	r := n.replica(name)
	if round, err := r.rounds.Get(missed.Round); err != nil || !round.Thin() || r.ledger.Round() >= missed.Round {
		t.Fatalf("the round is not thin, or is applied: %v", err)
	}
	f := r.ledger.Store().Fill(missed.ID[0], missed.Round)
	n.must(f.Add([]proof.Leaf{{ID: missed.ID, Payload: hashOf("forged"), Round: missed.Round}}))
	if f.Commit() == nil {
		t.Error("a forged leaf was merged")
	}
	n.Hook = nil
	n.proves(name, n.certifyIn(1, 2))
}

// thinTheSplit certifies rounds until those around the split's have lost their roots.
func (n *network) thinTheSplit() {
	n.certifyIn(0, 1)
	newest := n.round
	n.certifyIn(0, 10)
	if round, err := n.replica(n.leader(0)).rounds.Get(newest); err != nil || !round.Thin() {
		n.t.Fatalf("the round is not thin: %v", err)
	}
}

func TestAWrongCopyOfACededRangeIsFetchedAgainThoughItsSplitIsThin(t *testing.T) {
	keepFewRoots(t)
	n := newNetwork(t, 1)
	n.splitAndLoseChild()
	n.thinTheSplit()
	n.copyPastAWrongPage(func(name string) { // as from a backup, which has none of that range
		node := n.Node(name)
		node.Kill()
		files, _ := disk.Sub(node.Disk, ledger.Dir)
		store, err := leafstore.Open(files, leafstore.Tiny)
		n.must(err)
		for subtree := range ledger.Span(n.cut[1]).Subtrees {
			n.must(store.Drop(subtree))
		}
		n.must(store.Close())
		node.Restart()
		n.until(name+" is ready", n.replica(name).Ready)
	})
}

// splitAndLoseChildThatMoved leaves the old shard with the only running copies of a range that has gained leaves since its split, which is old.
func (n *network) splitAndLoseChildThatMoved() {
	n.Hook = func(p *simloop.Packet) {
		m, is := p.Message.(*wire.SplitProgress)
		p.Drop = is && m.Settled
	}
	n.certify(5, 60)
	children := n.startSplit()
	n.until("the new shard takes spends", func() bool { return len(n.cut) == 2 && n.open() })
	n.certifyIn(1, 1)
	for _, node := range children {
		n.Node(node.Name).Kill()
	}
	n.Run(20 * time.Second)
	n.thinTheSplit()
}

func TestAWrongCopyOfACededRangeIsFetchedAgainHoweverOldItsSplit(t *testing.T) {
	keepFewRoots(t)
	n := newNetwork(t, 1)
	n.splitAndLoseChildThatMoved()
	n.copyPastAWrongPage(n.rebuild)
}

// The rounds come with no roots at first, as they would from a peer that has lost them.
func TestARebuiltReplicaCopiesACededRangeOnlyOnceItHasTheSplitsRoots(t *testing.T) {
	keepFewRoots(t)
	n := newNetwork(t, 1)
	n.splitAndLoseChildThatMoved()
	node, old := n.Node(n.follower(0)), n.round-3
	n.Hook = func(p *simloop.Packet) {
		_, p.Drop = p.Message.(*wire.Recent) // the certifiers still have the split's round
		if _, is := p.Message.(*wire.Rounds); is && p.To == node {
			thinned := p.Clone().(*wire.Rounds)
			for i, round := range thinned.Rounds {
				if round.Header.Round < old {
					thinned.Rounds[i].Roots = nil
				}
			}
			p.Message = thinned
		}
	}
	node.Kill()
	node.Disk = disk.NewMem()
	node.Restart()
	r := n.replica(node.Name)
	n.until("it has caught up", r.caughtUp)
	n.certifyIn(0, 5)
	n.until("it has kept up", func() bool { return r.ledger.Round() >= n.round })
	if missing := r.ledger.Missing(ledger.Span(n.cut[1])); r.Ready() || len(missing) != proof.Subtrees-splitAt {
		t.Fatalf("with no roots, it lacks only %d of the ceded subtrees; ready: %v", len(missing), r.Ready())
	}
	n.copyPastAWrongPage(func(string) { n.until("it is ready", r.Ready) })
	if !n.holdsCeded(node.Name) {
		t.Fatal("it is ready without the range")
	}
}
