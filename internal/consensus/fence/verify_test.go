package fence

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
)

func (c *committee) noteOf(shard uint16, index uint64) *Note {
	return c.note(SignClaim(c.Network.ID, c.Keys[roster.AggregatorName(shard, 0)], shard, 1, 0, 1), index)
}

// hand gives seat 0 a Note with no delay.
func (c *committee) hand(n *Note) {
	from, _ := c.Roster.Node(n.Claim.Owner())
	c.registries[0].Handle(from, n)
}

func TestAForgerySpoilsNoOtherMarkOfItsBatch(t *testing.T) {
	const shards = 16
	c := newCommittee(t, shards)
	noted := map[uint16]bool{}
	c.hear = func(roster.Node, any) {}
	for shard := range uint16(shards) {
		n := c.noteOf(shard, 9)
		switch shard % 4 {
		case 1:
			n.Mark.Signature[0]++
		case 2:
			n.Acks[0].Signature[0]++
		default:
			noted[shard] = true
		}
		c.hand(n)
	}
	c.Run(time.Second)
	for shard := range uint16(shards) {
		if got := c.registries[0].stored.of(shard).Mark.Index == 9; got != noted[shard] {
			t.Errorf("shard %d: noted is %v", shard, got)
		}
	}
}

func TestAFloodOfMarksWaitsAsItsHighest(t *testing.T) {
	c := newCommittee(t, 1)
	c.hear = func(roster.Node, any) {}
	for _, index := range []uint64{1, 2, 9, 3, 4} {
		c.hand(c.noteOf(0, index))
	}
	if waiting := len(c.registries[0].unverified.notes); waiting != 1 {
		t.Errorf("%d of one replica's marks wait", waiting)
	}
	c.Run(time.Second)
	if index := c.registries[0].stored.of(0).Mark.Index; index != 9 {
		t.Errorf("the mark is at %d", index)
	}
}

func TestAKeyThatLeavesWhileItsAckIsVerifiedDoesNotCount(t *testing.T) {
	c := newCommittee(t, 3)
	c.hear = func(roster.Node, any) {}
	c.JobTime = simloop.Span{Min: 20 * time.Millisecond, Max: 20 * time.Millisecond}
	for _, shard := range []uint16{2, 1, 0} {
		c.hand(c.noteOf(shard, 9))
	}
	c.Run(10 * time.Millisecond)
	c.move(1)
	c.Run(time.Second)
	if moved, other := c.registries[0].record(0).Mark.Index, c.registries[0].record(1).Mark.Index; moved != 0 || other != 9 {
		t.Errorf("the marks are at %d and %d, want 0 and 9", moved, other)
	}
}

// timedLoop adds up the real time that a simulated node spends on its loop and in jobs.
type timedLoop struct {
	loop.Loop
	onLoop, inJobs time.Duration
	jobs           int
}

func timed(sum *time.Duration, f func()) func() {
	return func() {
		start := time.Now()
		f()
		*sum += time.Since(start)
	}
}

func (l *timedLoop) After(d time.Duration, f func()) { l.Loop.After(d, timed(&l.onLoop, f)) }

func (l *timedLoop) Go(work, done func()) {
	l.jobs++
	l.Loop.Go(timed(&l.inJobs, work), timed(&l.onLoop, done))
}

// markAtFullPace gives seat 0 so many marks of each shard, evenly spread.
func (c *committee) markAtFullPace(shards int, marks uint64) *timedLoop {
	l := &timedLoop{Loop: c.registries[0].env.Loop}
	c.registries[0].env.Loop, c.hear = l, func(roster.Node, any) {}
	for index := range marks + 1 {
		if index == 1 { // the first brought the claims
			*l = timedLoop{Loop: l.Loop}
		}
		for shard := range uint16(shards) {
			n := c.noteOf(shard, index+1)
			timed(&l.onLoop, func() { c.hand(n) })()
			c.Run(spacingAmong(shards) / time.Duration(shards))
		}
	}
	return l
}

func TestAWideNetworksMarksShareTheirChecksAndSyncs(t *testing.T) {
	const shards, marks = 64, 4
	c := newCommittee(t, shards)
	if jobs := c.markAtFullPace(shards, marks).jobs; jobs > 2*(marks*batchesPerSpacing+1) {
		t.Errorf("%d marks took %d jobs", shards*marks, jobs)
	}
	c.Run(10 * time.Millisecond)
	for shard := range uint16(shards) {
		if index := c.registries[0].stored.of(shard).Mark.Index; index != marks+1 {
			t.Errorf("shard %d is marked at %d", shard, index)
		}
	}
}

// BenchmarkMarksOfTheWidestNetwork reports what a second of them takes of one seat.
func BenchmarkMarksOfTheWidestNetwork(b *testing.B) {
	for b.Loop() {
		l := newCommittee(b, roster.MaxShards).markAtFullPace(roster.MaxShards, uint64(time.Second/maxSpacing))
		b.ReportMetric(l.onLoop.Seconds(), "loop-cores")
		b.ReportMetric(l.inJobs.Seconds(), "job-cores")
		b.ReportMetric(float64(l.jobs), "jobs")
	}
}
