package shard

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
)

func inShardOne(n *simloop.Node) bool { return strings.HasPrefix(n.Name, "aggregator-1") }

// loseShardOnes is a hook that loses each message of type T that shard 1 sends.
func loseShardOnes[T any](p *simloop.Packet) {
	_, is := p.Message.(*T)
	p.Drop = is && inShardOne(p.From)
}

func loseNoted(p *simloop.Packet) {
	_, is := p.Message.(*fence.Noted)
	p.Drop = is && inShardOne(p.To)
}

// longestPause runs for d, and returns the longest time between rounds.
func (n *network) longestPause(d time.Duration, each func()) (longest time.Duration) {
	round, at := n.round, n.Elapsed()
	for end := at + d; n.Elapsed() < end; {
		n.Run(100 * time.Millisecond)
		longest = max(longest, n.Elapsed()-at)
		if n.round > round {
			round, at = n.round, n.Elapsed()
			each()
		}
	}
	return longest
}

func TestTheLastRoundWaitsForAShardThatIsUp(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		hook          func(*simloop.Packet)
		round, length time.Duration
	}{
		"its witnesses are lost": {loseShardOnes[wire.SlicePart], time.Second, 22 * time.Second},
		// So the slice of the last round is finished, and empty, before the entry is marked.
		"its entry is marked late": {loseNoted, 100 * time.Millisecond, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetworkOf(t, simloop.Options{Shards: 2, Replicas: 1, RoundLength: c.round})
			n.Hook = c.hook
			spends := n.offer(n.freshIn(1, 5)...)
			n.Run(c.length)
			n.Hook = nil
			healed := n.Elapsed()
			if n.expect(wire.Bound, spends); n.Elapsed()-healed > 1500*time.Millisecond {
				t.Fatalf("the hold lasted %v longer than its cause", n.Elapsed()-healed)
			}
		})
	}
}

func TestASpendStaysDueThoughTheSequencerSaysThatItIsSealed(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	var last *fence.Note
	n.Hook = func(p *simloop.Packet) {
		_, p.Drop = p.Message.(*ballot.Prepare)
		if note, ok := p.Message.(*fence.Note); ok && inShardOne(p.From) {
			last = note
		}
	}
	spends := n.submit(n.freshIn(1, 1)...)
	n.Run(3 * time.Second)
	if _, cut := n.replica(n.leader(1)).calendar.Sealed(); cut != last.Mark.Index || last.Dues.Of(spends[0].deadline) != cut {
		t.Fatalf("sealed to %d and marked to %d, the dues are %v", cut, last.Mark.Index, last.Dues)
	}
}

// logOnHungDisk submits spends to a shard of one replica, whose jobs hang for 14 s once it has screened them.
func logOnHungDisk(t *testing.T) (*network, []*request) {
	n := newNetworkOf(t, simloop.Options{Shards: 2, Replicas: 1})
	jobs := n.slowJobs[n.leader(1)]
	jobs.each = 200 * time.Millisecond
	spends := n.submit(n.freshIn(1, 5)...)
	n.Run(150 * time.Millisecond)
	jobs.each = 14 * time.Second
	n.After(2*time.Second, func() { jobs.each = 0 })
	return n, spends
}

func TestALogThatHangsHoldsNoRound(t *testing.T) {
	t.Parallel()
	n, _ := logOnHungDisk(t)
	if pause := n.longestPause(13*time.Second, func() {}); pause > 1500*time.Millisecond {
		t.Fatalf("rounds paused for %v", pause)
	}
}

func TestAStuckShardHoldsTheOthersOnlyForItsAllowance(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	n.Hook = loseShardOnes[wire.SlicePart]
	var others []*request
	load := func() {
		n.submit(n.freshIn(1, 1)...)
		others = append(others, n.submit(n.freshIn(0, 1)...)...)
	}
	if first := n.longestPause(40*time.Second, load); first < 20*time.Second || first > 24*time.Second {
		t.Fatalf("the first pause took %v, want about 20 s", first)
	}
	before := n.round
	others = nil
	if later := n.longestPause(time.Minute, load); later >= 5*time.Second || n.round-before < 45 {
		t.Fatalf("the next minute had %d rounds, and a pause of %v", n.round-before, later)
	}
	n.expect(wire.Bound, others)
}

func TestAShardThatDiesWithAcceptedSpendsHoldsNoRound(t *testing.T) {
	t.Parallel()
	for _, leaderLives := range []bool{false, true} {
		n := newNetwork(t, 2)
		n.Hook = loseShardOnes[wire.SlicePart]
		spends, leader := n.submit(n.freshIn(1, 5)...), n.leader(1)
		n.await("they are marked", spends, marked)
		for _, replica := range n.Roster.Replicas(1) {
			if !leaderLives || replica.Name != leader {
				n.Node(replica.Name).Kill()
			}
		}
		pause := n.longestPause(15*time.Second, func() {})
		if pause > 1500*time.Millisecond || slices.ContainsFunc(spends, func(q *request) bool { return q.markedFor > n.round }) {
			t.Fatalf("leader lives %v: rounds paused for %v, and reached %d", leaderLives, pause, n.round)
		}
	}
}

func TestASpendThatIsMarkedAfterItsDeadlineIsNotCalledAccepted(t *testing.T) {
	t.Parallel()
	n, spends := logOnHungDisk(t)
	n.Run(13 * time.Second)
	n.slowJobs[n.leader(1)].each = 200 * time.Millisecond // so the mark comes before the rounds are applied
	again := n.submit(spends[0].spend)
	if all := n.expect(wire.Expired, spends); slices.ContainsFunc(append(all, again...), accepted) {
		t.Fatalf("a spend was accepted at round %d, with the deadline %d", n.round, max(spends[0].deadline, again[0].deadline))
	}
}

// A leader on a slow disk is late to verify rounds too, so only the agenda shows how far behind it is.
func TestALeaderThatIsTooFarBehindRefusesSpendsThatWouldExpire(t *testing.T) {
	t.Parallel()
	n := newNetworkOf(t, simloop.Options{Shards: 2, Replicas: 1, RoundLength: 100 * time.Millisecond})
	for _, behind := range []int{2, 6, 10} {
		n.Hook = func(p *simloop.Packet) {
			switch p.Message.(type) {
			case *wire.Certified, *wire.Rounds, *wire.Latest:
				p.Drop = inShardOne(p.To)
			}
		}
		n.Run(time.Duration(behind) * 100 * time.Millisecond)
		spends := n.offer(n.freshIn(1, 1)...)
		n.Run(500 * time.Millisecond)
		n.Hook = nil
		n.await("it is answered", spends, answered)
		if kind := spends[0].kind; kind != wire.Bound && (kind != wire.Refused || behind < 4) {
			t.Fatalf("%d rounds behind, the answer is of kind %d", behind, kind)
		}
		n.Run(3 * time.Second)
	}
}
