package fetch

import (
	"crypto/ed25519"
	"encoding/binary"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/proof"
)

// The sources hold one subtree, whose leaves are evenly spaced.
const (
	copiedLeaves = 1 << 24
	leafSpacing  = subtreeWidth / copiedLeaves
)

// emptyLedger only runs jobs.
type emptyLedger struct {
	Ledger
	env loop.Env
}

func (emptyLedger) Loaded() bool         { return false }
func (emptyLedger) Retired() bool        { return false }
func (emptyLedger) Newest() proof.Header { return proof.Header{} }
func (l emptyLedger) Run(work func() error, done func(error)) {
	var err error
	l.env.Go(func() { err = work() }, func() { done(err) })
}

// addSource starts a replica that serves so many leaves a second, one page at a time. It returns their count.
func addSource(w *simloop.World, name string, rate int, leads bool) (served *int) {
	served, blank := new(int), make([]byte, wire.PageLeaves*proof.LeafSize)
	var busyUntil time.Duration
	w.AddStub(name, func(from roster.Node, message any) {
		m := message.(*wire.LeavesRequest)
		first, end := (head(m.Start)+leafSpacing-1)/leafSpacing, uint64(copiedLeaves)
		if m.End != (proof.Hash{}) {
			end = (head(m.End) + leafSpacing - 1) / leafSpacing
		}
		count := min(int(end-first), wire.PageSize(m.Halvings))
		reply := &wire.Leaves{ID: m.ID, Leads: leads, Bulk: wire.Bulk{Data: blank[:count*proof.LeafSize]}}
		binary.BigEndian.PutUint64(reply.Next[:], (first+uint64(count))*leafSpacing)
		*served += count
		busyUntil = max(busyUntil, w.Elapsed()) + time.Duration(count)*time.Second/time.Duration(rate)
		w.After(busyUntil-w.Elapsed(), func() { w.Node(name).Env.Send(from.Name, reply) })
	})
	return served
}

// The learner is 30 ms from both sources, and the replica that it replaces is dead.
func TestALearnerLeavesASlowSourceOnlyForAFasterOne(t *testing.T) {
	for name, c := range map[string]struct {
		follower, leader int // leaves a second
		within           time.Duration
		mostFromLeader   int
	}{
		"a fast follower":  {2_500_000, 2_500_000, 8 * time.Second, 0},
		"a slow follower":  {470_000, 2_500_000, 17 * time.Second, copiedLeaves},
		"both are as slow": {470_000, 500_000, 40 * time.Second, 500_000*int(spellTime/time.Second) + 2*window*wire.PageLeaves}, // one spell, and what is in flight at its ends
	} {
		t.Run(name, func(t *testing.T) {
			w := simloop.New(1, simloop.Options{})
			w.Latency = simloop.Span{Min: 15 * time.Millisecond, Max: 15 * time.Millisecond}
			learner := roster.NewNode(roster.Learner, 0, 1)
			w.Keys[learner.Name] = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
			learner.Key = w.Keys[learner.Name].Public().(ed25519.PublicKey)
			w.Roster = w.Roster.Next()
			w.Roster.Put(learner)
			addSource(w, "aggregator-0-0", c.follower, false)
			w.AddStopped("aggregator-0-1", nil)
			fromLeader := addSource(w, "aggregator-0-2", c.leader, true)

			var f *Fetcher
			env := w.AddStub(learner.Name, func(_ roster.Node, m any) { f.TakePage(m.(*wire.Leaves)) }).Env
			f = New(env, 0, emptyLedger{env: env}, nil)
			taken, done := 0, false
			f.Fetch(ledger.Span{}, []*Want{{To: 1, Take: func(leaves []proof.Leaf, _ bool) error {
				taken += len(leaves)
				return nil
			}}}, func(err error) { done = err == nil })
			for !done && w.Elapsed() < time.Minute {
				w.Run(100 * time.Millisecond)
				f.Tick()
			}
			t.Logf("%d leaves in %v, of which the leader served %d", taken, w.Elapsed(), *fromLeader)
			if !done || taken != copiedLeaves || w.Elapsed() > c.within || *fromLeader > c.mostFromLeader {
				t.Errorf("want %d leaves within %v, and at most %d from the leader", copiedLeaves, c.within, c.mostFromLeader)
			}
		})
	}
}
