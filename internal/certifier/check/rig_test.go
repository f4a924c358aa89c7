package check

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier/slicetest"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/proof"
)

// The parts that a test plays. Shard 0 has subtrees 0 to 127, shard 1 the rest.
const (
	shard0   = "aggregator-0-0"
	follower = "aggregator-0-1"
	shard1   = "aggregator-1-0"
	subject  = "certifier-0"
)

// beat is long enough for any exchange, and shorter than any timer.
const beat = 20 * time.Millisecond

// rig is one checker in a simulation. The test plays its voter and the aggregators.
type rig struct {
	*simloop.World
	t     testing.TB
	heard []any
	build uint64
	// excused goes in the parts of the slices that it builds.
	excused uint8

	// These are as of the settled round.
	brief  Brief
	roots  proof.Roots
	leaves [2][]proof.Leaf
}

func newRig(t testing.TB, cfg Config) *rig {
	r := &rig{World: simloop.New(1, simloop.Options{Shards: 2}), t: t}
	r.Latency, r.JobTime = simloop.Span{Max: 100 * time.Microsecond}, simloop.Span{Max: 100 * time.Microsecond}
	r.brief, r.roots = Brief{Attesting: true, Cut: r.Genesis.Cut}, *r.Genesis.Roots
	for _, n := range r.Roster.Aggregators() {
		r.AddStub(n.Name, func(_ roster.Node, m any) { r.heard = append(r.heard, m) })
	}
	cfg.Workers = 2
	r.Add(subject, func(env loop.Env) (loop.Handler, error) { return Start(env, cfg) })
	r.Run(300 * time.Millisecond)
	r.subject().Brief(r.brief)
	return r
}

func (r *rig) subject() *Checker { return r.Node(subject).Handler.(*Checker) }

// send delivers messages to the checker, and lets it answer.
func (r *rig) send(from string, messages ...any) {
	for _, m := range messages {
		r.Node(from).Env.Send(subject, m)
	}
	r.Run(beat)
}

func (r *rig) entry(shard uint16, index uint64, spends int) *wire.Ahead {
	span, _ := r.Genesis.Cut.Of(shard)
	return slicetest.Entry(r.Network.ID, index, spends, span.First, span.Last)
}

// slice is a slice with the shard and entries that it came from.
type slice struct {
	slicetest.Slice
	proof.ShardCut
	entries []*wire.Ahead
}

// sliceOn builds the next round's slice as if the shard held these old leaves.
func (r *rig) sliceOn(old []proof.Leaf, shard uint16, entries ...*wire.Ahead) slice {
	return r.stepsOn(old, shard, entries)
}

// stepsOn is sliceOn with a list of entries for each step.
func (r *rig) stepsOn(old []proof.Leaf, shard uint16, steps ...[]*wire.Ahead) slice {
	entries := slices.Concat(steps...)
	span, _ := r.Genesis.Cut.Of(shard)
	span.Position = proof.Position{Term: 1, Index: entries[len(entries)-1].Index}
	r.build++
	label := wire.StepID{Round: r.brief.Settled + 1, Build: r.build, First: span.First, Last: span.Last}
	s := slice{slicetest.BuildSteps(r.Shape, label, old, steps...), span, entries}
	for _, part := range s.Parts {
		part.Excused = r.excused
	}
	return s
}

func (r *rig) slice(shard uint16, entries ...*wire.Ahead) slice {
	return r.sliceOn(r.leaves[shard], shard, entries...)
}

func (s slice) leader() string { return roster.AggregatorName(s.Shard, 0) }

func messages[T any](items []*T) (all []any) {
	for _, item := range items {
		all = append(all, item)
	}
	return all
}

func (r *rig) deliver(s slice) slice {
	r.send(s.leader(), messages(s.entries)...)
	r.send(s.leader(), messages(s.Parts)...)
	return s
}

// query asks about a slice's last step.
func (r *rig) query(s slice) {
	r.send(s.leader(), &wire.StepQuery{StepID: s.Parts[len(s.Parts)-1].StepID})
}

// settle tells the checker that the next round has been prepared, with these slices.
func (r *rig) settle(taken ...slice) {
	r.brief.Settled++
	r.brief.Cut = slices.Clone(r.brief.Cut)
	for _, s := range taken {
		copy(r.roots[s.First:], s.Roots)
		r.brief.Cut[s.Shard], r.leaves[s.Shard] = s.ShardCut, append(r.leaves[s.Shard], s.Leaves...)
	}
	r.subject().Brief(r.brief)
}

// take removes and returns what the checker has sent of type T.
func take[T any](r *rig) (found []*T) {
	r.heard = slices.DeleteFunc(r.heard, func(m any) bool {
		t, ok := m.(*T)
		if ok {
			found = append(found, t)
		}
		return ok
	})
	return found
}

func want[T any](r *rig) *T {
	r.t.Helper()
	found := take[T](r)
	if len(found) != 1 {
		r.t.Fatalf("the checker sent %d of %T, want one; it also sent %+v (%v)", len(found), new(T), r.heard, r.Err())
	}
	return found[0]
}

func wantNo[T any](r *rig) {
	r.t.Helper()
	if found := take[T](r); len(found) > 0 {
		r.t.Fatalf("the checker sent %T %+v", found[0], found[0])
	}
}

// attests reports whether one of some attestations would let the next round take a slice's roots, with a count of leaves.
func (r *rig) attests(all []*wire.Attestation, s slice, added int) bool {
	fact := attest.Fact{
		Round: r.brief.Settled + 1, Shard: s.Shard, First: s.First, Last: s.Last, Added: uint64(added),
		Before: attest.Digest(r.roots[s.First : int(s.Last)+1]), After: attest.Digest(s.Roots), Spends: s.Facts[len(s.Facts)-1].Spends,
	}
	statement := fact.Statement(r.Network.ID, r.brief.Epoch)
	return slices.ContainsFunc(all, func(a *wire.Attestation) bool { return r.Network.Committee[0].Verify(statement, a.Signature) })
}

func (r *rig) wantAttested(s slice) {
	r.t.Helper()
	if !r.attests(take[wire.Attestation](r), s, len(s.Leaves)) {
		r.t.Fatalf("the slice is not attested; the checker sent %+v (%v)", r.heard, r.Err())
	}
}

func (r *rig) wantUnattested(s slice) {
	r.t.Helper()
	all := take[wire.Attestation](r)
	for added := range len(s.Leaves) + 2 {
		if r.attests(all, s, added) {
			r.t.Fatalf("the slice is attested, with %d leaves", added)
		}
	}
}
