package shard

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

func TestACopyEndsOnALinkTooSlowForFullPages(t *testing.T) {
	defer func(usual int) { wire.PageLeaves = usual }(wire.PageLeaves)
	wire.PageLeaves = 16
	const leafTakes = 50 * time.Millisecond
	n := newNetwork(t, 1)
	bound, name := n.certify(10, 400), n.follower(0)
	sent, freeAt := 0, n.Elapsed()
	n.Hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*wire.Leaves); ok {
			leaves := len(m.Data) / proof.LeafSize
			sent, freeAt = sent+leaves, max(freeAt, n.Elapsed())+time.Duration(leaves)*leafTakes
			p.Delay = freeAt - n.Elapsed()
		}
	}
	n.Node(name).Kill()
	n.Node(name).Disk = disk.NewMem()
	n.Node(name).Restart()
	if !n.RunUntil(time.Duration(len(bound))*leafTakes*5/4, n.replica(name).Ready) {
		t.Fatalf("the link has carried %d leaves, and the copy of %d has not ended", sent, len(bound))
	}
	n.proves(name, bound)
}

func TestABusyShardSplitsOverALongLink(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	children := n.startSplit()
	isFar := func(node *simloop.Node) bool {
		return slices.ContainsFunc(children, func(child roster.Node) bool { return child.Name == node.Name })
	}
	n.Hook = func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *wire.LeavesRequest, *wire.Leaves:
			if isFar(p.From) != isFar(p.To) {
				p.Delay = 100 * time.Millisecond
			}
		}
	}
	var all []*request
	for second := 0; len(n.cut) == 1; second++ {
		if second == 60 {
			t.Fatal("the new replicas never catch up")
		}
		all = append(all, n.offer(n.fresh(300)...)...)
		n.Run(time.Second)
	}
	n.expect(wire.Bound, all)
}

// The first pages alone take longer than the loader waits for one.
func TestACopyEndsOnALinkTooSlowForItsFirstPages(t *testing.T) {
	defer func(usual int) { wire.PageLeaves = usual }(wire.PageLeaves)
	wire.PageLeaves = 128
	const leafTakes = 250 * time.Millisecond
	n := newNetwork(t, 1)
	var spends []proof.Spend
	for source := 0; len(spends) < 300; source++ {
		if s := n.sign(source, "payload"); s.StateID()[0] < 16 {
			spends = append(spends, s)
		}
	}
	var bound []*request
	for some := range slices.Chunk(spends, 10) { // so that the log is trimmed
		bound = append(bound, n.expect(wire.Bound, n.submit(some...))...)
	}
	name := n.follower(0)
	sent, freeAt := 0, n.Elapsed()
	n.Hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*wire.Leaves); ok {
			leaves := len(m.Data) / proof.LeafSize
			sent, freeAt = sent+leaves, max(freeAt, n.Elapsed())+time.Duration(leaves)*leafTakes
			p.Delay = freeAt - n.Elapsed()
		}
	}
	n.Node(name).Kill()
	n.Node(name).Disk = disk.NewMem()
	n.Node(name).Restart()
	if !n.RunUntil(4*time.Duration(len(bound))*leafTakes, n.replica(name).Ready) {
		t.Fatalf("the link has carried %d leaves, and the copy of %d has not ended", sent, len(bound))
	}
	t.Logf("the link carried %d leaves", sent)
	n.proves(name, bound)
}

// Every answer is a whole round, so to ask all seven at each tick would keep the link full.
func TestAReplicaWhoseRoundsComeLateAsksLittleMore(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	n.certify(1, 1)
	name, asked := n.follower(0), 0
	n.Hook = func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *wire.LatestRequest:
			if p.From.Name == name {
				asked++
			}
		case *wire.Latest, *wire.Certified, *wire.Rounds:
			if p.To.Name == name {
				p.Delay = 8 * time.Second
			}
		}
	}
	n.Run(8 * time.Second)
	if ticks := int(8 * time.Second / flow.Tick); asked == 0 || asked > ticks+proof.CommitteeSize {
		t.Errorf("it asked %d times in %d ticks", asked, ticks)
	}
}

// Each answer may have a hundred rounds, so those that are asked for meanwhile would keep the link full.
func TestAReplicaOnAFullLinkWaitsForRoundsBeforeItAsksAgain(t *testing.T) {
	t.Parallel()
	const delay, spell = 3 * time.Second, 30 * time.Second
	n := newNetwork(t, 1)
	n.certify(1, 1)
	name, asked := n.follower(0), 0
	n.Hook = func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *wire.RoundsRequest:
			if p.From.Name == name {
				asked++
			}
		case *wire.Certified:
			p.Drop = p.To.Name == name
		case *wire.Latest, *wire.Rounds, *wire.Recent:
			if p.To.Name == name {
				p.Delay = delay
			}
		}
	}
	n.Run(4 * delay)
	asked = 0
	if n.Run(spell); asked == 0 || asked > 4*int(spell/delay) {
		t.Errorf("it asked %d times", asked)
	}
}

// crowd certifies spends whose states all lie in one subtree, and enough rounds for the log to forget them.
func (n *network) crowd(count int) (bound []*request) {
	owner, _ := proof.NewOwner(n.owner.Public())
	var spends []proof.Spend
	for source := 0; len(spends) < count; source++ {
		if owner.StateID(hashOf(source))[0] == 7 {
			spends = append(spends, n.sign(source, "payload"))
		}
	}
	for some := range slices.Chunk(spends, count/30) {
		bound = append(bound, n.expect(wire.Bound, n.submit(some...))...)
	}
	return bound
}

func TestOneLargeSubtreeIsCopiedManyPagesAtATimeFromAFollower(t *testing.T) {
	defer func(usual int) { wire.PageLeaves = usual }(wire.PageLeaves)
	wire.PageLeaves = 32
	n := newNetwork(t, 1)
	bound, name := n.crowd(3000), n.follower(0)
	inFlight, most, fromLeader := 0, 0, 0
	n.Hook = func(p *simloop.Packet) {
		switch m := p.Message.(type) {
		case *wire.LeavesRequest:
			inFlight++
			most, p.Delay = max(most, inFlight), 30*time.Millisecond
		case *wire.Leaves:
			inFlight--
			if m.Leads {
				fromLeader += len(m.Data) / proof.LeafSize
			}
		}
	}
	n.rebuild(name)
	if most < 10 || most > 20 || fromLeader > len(bound)/20 {
		t.Errorf("up to %d pages were asked for at once, and the leader sent %d leaves", most, fromLeader)
	}
	n.proves(name, bound)
}

// The copy takes so long that many times the log's usual tail is written meanwhile, and that then takes a while to send.
func TestAReplicaCopiesOnceThoughTheLogMovesOnFarMeanwhile(t *testing.T) {
	t.Parallel()
	newNetwork(t, 1).copyOnce(t)
}

func TestAReplicaCopiesOnceFromPeersWithLittleDisk(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	for _, node := range n.Roster.Replicas(0) {
		n.Node(node.Name).Disk.SetFree(1 << 30)
	}
	n.copyOnce(t)
}

func (n *network) copyOnce(t *testing.T) {
	bound, name := n.certify(30, 40), n.follower(0)
	copied := map[uint64]bool{}
	n.Hook = func(p *simloop.Packet) {
		switch m := p.Message.(type) {
		case *wire.LeavesRequest:
			copied[m.To], p.Delay = true, 500*time.Millisecond
		case *shardlog.Append:
			if p.To.Name == name {
				p.Delay = 4 * time.Second
			}
		}
	}
	n.Node(name).Kill()
	n.Node(name).Disk = disk.NewMem()
	n.Node(name).Restart()
	for round := 0; !n.replica(name).ledger.Loaded() || n.replica(name).ledger.Round()+10 < n.round; round++ {
		if round == 100 || len(copied) > 1 {
			t.Fatalf("after %d rounds it has copied these: %v", round, copied)
		}
		bound = append(bound, n.certify(1, 100)...)
	}
	n.Hook = nil
	n.proves(name, bound[len(bound)-1000:])
}
