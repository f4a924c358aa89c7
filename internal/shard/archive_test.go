package shard

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// startArchive gives the running network an archive.
func (n *network) startArchive() *buckettest.Memory {
	b := new(buckettest.Memory)
	_, err := archive.Claim(n.t.Context(), b, n.Network.ID)
	n.must(err)
	n.buckets = func(string) bucket.Bucket { return b }
	n.Roster = n.Roster.Next()
	n.Roster.Archive = "memory"
	return b
}

func (n *network) restartReplicas() {
	for _, node := range n.Roster.Aggregators() {
		n.Node(node.Name).Kill()
		n.Node(node.Name).Restart()
	}
	n.until("every shard takes spends", n.open)
}

// untilArchived waits for the leaders to say that the present round can be restored.
func (n *network) untilArchived() uint64 {
	n.t.Helper()
	round := n.round
	n.until("the archive is current", func() bool {
		return !slices.ContainsFunc(n.cut, func(span proof.ShardCut) bool {
			r := n.replica(n.leader(span.Shard))
			return r == nil || r.Status().Archived.Round < round || !r.Status().Archived.Based
		})
	})
	return round
}

// checkRestores requires that the archive has every round and restores each shard,
// as soon as it is said to.
func (n *network) checkRestores(b bucket.Bucket) (*archive.Archive, chain.Round) {
	n.t.Helper()
	ctx, number := n.t.Context(), n.untilArchived()
	a, err := archive.Open(ctx, b, n.Network.ID)
	n.must(err)
	rounds, round := a.RoundsAfter(n.Genesis, proof.NewShapedVerifier(n.Network, n.Shape)), chain.Round{}
	for round.Header.Round < number {
		round, err = rounds.Next(ctx)
		n.must(err)
	}

	var restored uint64
	for _, span := range round.Cut {
		source, err := a.Source(ctx, archive.Want{Round: round.Block, First: span.First, Last: span.Last, Shape: n.Shape, Scratch: disk.NewMem()})
		n.must(err)
		for subtree := range ledger.Span(span).Subtrees {
			n.must(source.Scan(subtree, func(leaves []proof.Leaf) error {
				restored += uint64(len(leaves))
				return nil
			}))
		}
	}
	if restored != round.Header.Leaves {
		n.t.Fatalf("the archive restores %d of %d leaves", restored, round.Header.Leaves)
	}
	return a, round
}

// checkArchive is checkRestores, and also requires that the runs hold exactly the
// signed spends of those requests. It returns how many gaps they have.
func (n *network) checkArchive(b bucket.Bucket, signed []*request) (gaps int) {
	n.t.Helper()
	ctx := n.t.Context()
	n.untilRoundOf(signed)
	a, round := n.checkRestores(b)
	owed := map[proof.Leaf]*request{}
	for _, q := range signed {
		owed[proof.Leaf{ID: q.id, Payload: q.answer.Payload, Round: q.answer.Round}] = q
	}
	for _, span := range round.Cut {
		runs := a.RunsFrom(span.Shard, n.birthOf(span.Shard)+1)
		for run, err := runs.Next(ctx); !errors.Is(err, archive.ErrNotYet); run, err = runs.Next(ctx) {
			n.must(err)
			if run.Gap {
				gaps++
			}
			spends, err := a.Spends(ctx, run)
			n.must(err)
			for i, spend := range spends.All() {
				q := owed[run.Leaves[i]]
				if q == nil && gaps == 0 || q != nil && !bytes.Equal(spend, q.spend[:]) {
					n.t.Fatalf("%s has a leaf or a spend that was not certified: %+v", run.Name(), run.Leaves[i])
				}
				delete(owed, run.Leaves[i])
			}
		}
	}
	if len(owed) > 0 {
		n.t.Fatalf("the archive lacks %d of %d signed spends", len(owed), len(signed))
	}
	return gaps
}

func (n *network) checkWholeArchive(b bucket.Bucket, signed []*request) {
	n.t.Helper()
	if gaps := n.checkArchive(b, signed); gaps > 0 {
		n.t.Fatalf("the archive has %d gaps", gaps)
	}
}

func (n *network) birthOf(shard uint16) uint64 {
	for number := uint64(0); ; number++ {
		round, err := n.replica(n.leader(0)).rounds.Get(number)
		n.must(err)
		if _, born := round.Cut.Of(shard); born {
			return number
		}
	}
}

func (n *network) must(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

func TestTheArchiveFollowsChangesOfLeader(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	b := n.startArchive()
	var bound []*request
	for turn := range 6 {
		bound = append(bound, n.certify(3, 40)...)
		leader := n.Node(n.leader(uint16(turn % 2)))
		leader.Kill()
		n.Run(3 * time.Second)
		leader.Restart()
		n.until("every shard takes spends", n.open)
	}
	n.checkWholeArchive(b, bound)
}

func TestTheArchiveCatchesUpAfterTenMinutesAndARestart(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	b := n.startArchive()
	bound := n.certify(3, 40)
	n.untilArchived()
	b.SetDown(true)
	held := n.cut[0].Index
	for start := n.round; n.round < start+600; n.Run(20 * time.Second) {
		bound = append(bound, n.certify(1, 40)...)
	}
	n.restartReplicas()
	if lag := n.round - n.replica(n.leader(0)).Status().Archived.Round; lag < 600 {
		t.Fatalf("the leader reports a lag of %d rounds", lag)
	}
	b.SetDown(false)
	n.checkWholeArchive(b, bound)
	for _, node := range n.Roster.Replicas(0) {
		n.until(node.Name+" trims its log", func() bool { return n.replica(node.Name).log.First() > (held+n.cut[0].Index)/2 })
	}
}

func TestRoundsAreArchivedWhileTheFirstShardIsLost(t *testing.T) {
	n := newNetwork(t, 3)
	b := n.startArchive()
	n.untilArchived()
	for _, replica := range n.Roster.Replicas(0) {
		n.Node(replica.Name).Crash()
	}
	n.Run(20 * time.Second)
	a, err := archive.Open(t.Context(), b, n.Network.ID)
	n.must(err)
	if end, err := a.RoundsChain().Tip(t.Context()); err != nil || n.round < 20 || end.Last+2 < n.round {
		t.Fatalf("the archive ends at round %d of %d: %v", end.Last, n.round, err)
	}
}

func TestAFollowerArchivesForALeaderThatCannot(t *testing.T) {
	n := newNetwork(t, 1)
	b, cutOff, leader := n.startArchive(), new(buckettest.Memory), n.leader(0)
	cutOff.SetDown(true)
	n.buckets = func(name string) bucket.Bucket {
		if name == leader {
			return cutOff
		}
		return b
	}
	bound := n.certify(20, 20)
	last := n.round
	n.until("a follower has archived", func() bool { return n.replica(n.follower(0)).Status().Archived.Round >= last })
	if n.leader(0) != leader {
		t.Fatal("the leader changed")
	}
	n.Node(leader).Kill()
	n.checkWholeArchive(b, bound)
}

func TestTheArchiveFollowsASplit(t *testing.T) {
	t.Parallel()
	for _, outage := range []bool{false, true} {
		n := newNetwork(t, 1)
		b := n.startArchive()
		bound := n.certify(3, 60)
		n.untilArchived()
		b.SetDown(outage)
		n.startSplit()
		var during []proof.Spend // some are certified by the split's own round, and some must be sent again
		for len(n.cut) < 2 {
			spends := n.fresh(30)
			during = append(during, spends...)
			n.await("all are answered", n.submit(spends...), answered)
		}
		n.until("every shard takes spends", n.open)
		bound = append(bound, n.expect(wire.Bound, n.submit(during...))...)
		bound = append(bound, n.certify(3, 60)...)
		n.Run(10 * time.Second)
		n.restartReplicas()
		b.SetDown(false)
		n.checkWholeArchive(b, bound)
		n.untilCededIsDropped()
	}
}

func TestAnOutageThatFillsTheDisksRefusesSpendsAndLosesNone(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	b := n.startArchive()
	signed := n.certify(3, 40)
	n.untilArchived()
	b.SetDown(true)
	setFree := func(bytes int64) {
		for _, node := range n.Roster.Replicas(0) {
			n.Node(node.Name).Disk.SetFree(bytes)
		}
		n.Run(3 * time.Second)
	}
	setFree(1 << 30) // too little for a log to keep a tail for its peers
	signed = append(signed, n.certify(80, 40)...)
	setFree(100 << 20)
	if q := n.expect(wire.Refused, n.submit(n.fresh(1)...))[0]; q.reason != wire.Full {
		t.Fatalf("refused for reason %d", q.reason)
	}
	n.Run(5 * time.Minute)
	b.SetDown(false)
	n.checkWholeArchive(b, signed)
}

func TestALogThatIsHeldTooLongRefusesSpendsUntilTheArchiveIsBack(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	n.holdEntries = 500
	b := n.startArchive()
	n.restartReplicas()
	b.SetDown(true)
	var signed []*request
	for n.open() {
		if n.round > 1000 {
			t.Fatal("the shard still takes spends")
		}
		q := n.submit(n.fresh(1)...)
		n.await("it is answered", q, answered)
		if q[0].kind == wire.Bound {
			signed = append(signed, q...)
		}
	}
	leader := n.leader(0)
	n.Run(2 * time.Second)
	if n.leader(0) != leader {
		t.Error("the lead moved, though every replica's log is held")
	}
	b.SetDown(false)
	n.until("the shard takes spends again", n.open)
	n.checkWholeArchive(b, signed)
}

func TestGivingUpOnTheArchiveFreesTheLogAndLeavesAGapThatBasesCover(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	b := n.startArchive()
	signed := n.certify(3, 40)
	n.untilArchived()
	b.SetDown(true)
	held := n.cut[0].Index
	setPlace := func(place string) {
		n.Roster = n.Roster.Next()
		n.Roster.Archive = place
	}
	setPlace("")
	n.certify(80, 40)
	if first := n.replica(n.leader(0)).log.First(); first <= held {
		t.Fatalf("the log is still held at %d", first)
	}
	b.SetDown(false)
	setPlace("memory")
	n.untilArchived()
	signed = append(signed, n.certify(3, 40)...)
	if n.checkArchive(b, signed) == 0 {
		t.Fatal("no gap is marked")
	}
}

func TestAnArchiveCanBeAddedToAnOldNetwork(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	n.certify(30, 40)
	b := n.startArchive()
	n.untilArchived()
	if gaps := n.checkArchive(b, n.certify(3, 40)); gaps != 2 {
		t.Fatalf("%d gaps, want one for each shard", gaps)
	}
}

// No leader logs a state that is spent, but the tree's rule allows it.
func TestALoggedSpendThatLostIsNotArchived(t *testing.T) {
	n := newNetwork(t, 1)
	b := n.startArchive()
	bound := n.certify(2, 10)
	l := n.replica(n.leader(0)).ledger
	rival, entry := n.sign(0, "another payload"), ledger.NewSpends(n.round+8, 1)
	entry.Add(rival.StateID(), rival[:], true)
	if rival.StateID() != bound[0].id || !l.Propose(entry, nil) {
		t.Fatal("the rival was not logged")
	}
	n.checkWholeArchive(b, append(bound, n.certify(2, 10)...))
}

func TestAnIdleShardsLogIsNotHeldTooLong(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	n.holdEntries = 300
	b := n.startArchive()
	n.restartReplicas()
	signed := n.certify(2, 10)
	n.Run(6 * time.Minute)
	n.checkWholeArchive(b, append(signed, n.certify(2, 10)...))
}

func TestReplicasPackTheirRunsAndCheckAndMendAPrunedArchive(t *testing.T) {
	t.Parallel()
	n, b, signed := archivedWithoutParts(t, 1)
	for n.round < 1300 {
		n.Run(100 * time.Second)
		signed = append(signed, n.certify(2, 5)...)
	}
	if len(b.Names("leaves/000/000000/000/pack")) == 0 {
		t.Fatal("the leader has packed nothing")
	}
	n.prune(b)
	n.Run(time.Minute)
	n.restartReplicas()
	n.checkWholeArchive(b, signed)
	for _, folder := range []string{"rounds", "leaves/000", "spends/000"} {
		if names := b.Names(folder + "/000000/000/"); len(names) != 1 {
			t.Fatalf("the first thousand rounds have %d objects in %s", len(names), folder)
		}
	}
	for _, how := range []string{"flipped body", "deleted"} {
		b.Tamper("rounds/000000/000/pack", harms[how])
		b.Tamper("leaves/000/000000/000/pack", harms[how])
		n.Run(90 * time.Second)
		n.checkRestores(b)
	}
}
