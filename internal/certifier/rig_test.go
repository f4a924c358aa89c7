package certifier

import (
	"crypto/ed25519"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier/slicetest"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/shardtest"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// The parts that a test plays. Shard 0 has subtrees 0 to 127, shard 1 the rest.
const (
	sequencer = "aggregator-0-0"
	follower  = "aggregator-0-1"
	shard1    = "aggregator-1-0"
	subject   = "certifier-0"
)

// beat is long enough for any exchange, and shorter than any timer.
const beat = 20 * time.Millisecond

// rig is seven real certifiers in a simulation. The test plays the aggregators,
// and watches what certifier 0 sends them.
type rig struct {
	*simloop.World
	t     testing.TB
	epoch ballot.Epoch
	open  ballot.Open
	heard []any
	build uint64

	base     ballot.Prepared
	statuses []ballot.Status
	leaves   [2][]proof.Leaf // of each shard, as of base

	data [roster.Seats]shardtest.SeatData
}

// newRig returns a rig in which certifier 0 has promised ballot (1, 1).
func newRig(t testing.TB, cfg Config) *rig {
	r := &rig{World: simloop.New(1, simloop.Options{Shards: 2}), t: t}
	r.Latency, r.JobTime = simloop.Span{Max: 100 * time.Microsecond}, simloop.Span{Max: 100 * time.Microsecond}
	r.epoch, r.base = ballot.CurrentEpoch(r.Network, nil), ballot.Prepared{Block: r.Genesis}
	for _, n := range r.Roster.Aggregators() {
		r.AddStub(n.Name, func(from roster.Node, m any) {
			switch m.(type) {
			case *ballot.Vacant, *wire.SeatRelay, *wire.Counted, *wire.Disconnected: // which answer nothing that a test asks
			default:
				if from.Name == subject {
					r.heard = append(r.heard, m)
				}
			}
		})
	}
	cfg.Check.Workers = 2
	for _, n := range r.Roster.Certifiers() {
		r.Add(n.Name, func(env loop.Env) (loop.Handler, error) {
			cfg.Standing = &r.data[n.Index]
			return Start(env, cfg)
		})
	}
	r.Run(300 * time.Millisecond)
	r.openBallot(1)
	want[ballot.Promised](r)
	return r
}

func (r *rig) subject() *Certifier { return r.Node(subject).Handler.(*Certifier) }

// send delivers messages to certifier 0, and lets it answer.
func (r *rig) send(from string, messages ...any) {
	for _, m := range messages {
		r.Node(from).Env.Send(subject, m)
	}
	r.Run(beat)
}

func (r *rig) signOpen(replica uint8, term, attempt uint64) ballot.Open {
	key := r.Keys[roster.AggregatorName(0, int(replica))]
	return ballot.SignOpen(r.epoch, proof.Ballot{Term: term, Attempt: attempt}, roster.AggregatorName(0, int(replica)), key)
}

// openBallot opens one in the newest generation.
func (r *rig) openBallot(attempt uint64) {
	r.epoch = r.epoch.In(r.View().Entry().Generation())
	r.open, r.statuses = r.signOpen(0, 1, attempt), nil
	for _, vote := range r.votes(r.epoch.StatusStatement(r.open.Ballot, ballot.Rank{})) {
		r.statuses = append(r.statuses, ballot.Status{Vote: vote})
	}
	open := r.open
	r.send(sequencer, &open)
}

// votes are those of certifiers 1 to 5.
func (r *rig) votes(statement []byte) (votes []proof.Vote) {
	for seat := 1; seat <= proof.Quorum; seat++ {
		signature := ed25519.Sign(r.Keys[roster.CertifierName(seat)], statement)
		votes = append(votes, proof.Vote{Signer: uint8(seat), Signature: proof.Signature(signature)})
	}
	return votes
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

// slice builds a shard's slice of the next round.
func (r *rig) slice(shard uint16, entries ...*wire.Ahead) slice {
	span, _ := r.Genesis.Cut.Of(shard)
	span.Position = proof.Position{Term: 1, Index: entries[len(entries)-1].Index}
	r.build++
	label := wire.StepID{Round: r.base.Block.Header.Round + 1, Build: r.build, First: span.First, Last: span.Last}
	return slice{slicetest.Build(r.Shape, label, r.leaves[shard], entries...), span, entries}
}

func (s slice) leader() string { return roster.AggregatorName(s.Shard, 0) }

func messages[T any](items []*T) (all []any) {
	for _, item := range items {
		all = append(all, item)
	}
	return all
}

func (r *rig) deliver(s slice) {
	r.send(s.leader(), messages(s.entries)...)
	r.send(s.leader(), messages(s.Parts)...)
}

// child is the block that names these slices, and miscounts its leaves by extra.
func (r *rig) child(extra uint64, slices ...slice) chain.Block {
	parent := r.base.Block
	roots, cut, leaves := *parent.Roots, append(proof.Cut{}, parent.Cut...), parent.Header.Leaves+extra
	for _, s := range slices {
		copy(roots[s.First:], s.Roots)
		cut[s.Shard], leaves = s.ShardCut, leaves+uint64(len(s.Leaves))
	}
	return parent.Child(simloop.Start.Add(r.Elapsed()).UnixMilli(), cut, &roots, leaves, nil)
}

func (r *rig) prepareOf(block chain.Block, evidence ...attest.Evidence) *ballot.Prepare {
	return &ballot.Prepare{Open: r.open, Proposal: ballot.Proposal{Base: r.base, Statuses: r.statuses, Block: block, Evidence: evidence, Moves: r.moves(block, evidence)}}
}

// moves has each shard's first replicas sign what a child of the base does to it.
func (r *rig) moves(child chain.Block, evidence []attest.Evidence) (moves []wire.MoveSignature) {
	for _, span := range r.base.Block.Cut {
		if m := attest.MoveOf(r.base.Block, child, span); m.NeedsSignature(r.Roster) {
			var e attest.Evidence
			if m.After != m.Before && len(evidence) > 0 {
				e, evidence = evidence[0], evidence[1:]
			}
			moves = append(moves, shardtest.Cosign(r.World, m.Sign(r.Network.ID, 0, r.Keys[roster.AggregatorName(span.Shard, 0)]), m.Passage(e)))
		}
	}
	return moves
}

func (r *rig) prepare(block chain.Block) { r.send(sequencer, r.prepareOf(block)) }

// advance has the other certifiers prepare a block, which becomes the base.
func (r *rig) advance(slices ...slice) {
	block := r.child(0, slices...)
	r.base = ballot.Prepared{Ballot: r.open.Ballot, Generation: r.open.Generation, Block: block, Votes: r.votes(r.epoch.PrepareStatement(r.open.Ballot, block.Header))}
	for _, s := range slices {
		r.leaves[s.Shard] = append(r.leaves[s.Shard], s.Leaves...)
	}
}

func (r *rig) commitOf(p ballot.Prepared) *ballot.Commit {
	return ballot.SignCommit(r.epoch, r.open, p, r.Keys[sequencer])
}

func (r *rig) commit() { r.send(sequencer, r.commitOf(r.base)) }

func (r *rig) certified() *wire.Certified {
	votes := r.votes(r.epoch.CommitStatement(r.open.Ballot, r.base.Block.Header))
	return &wire.Certified{Round: chain.Round{Block: r.base.Block, Certificate: proof.Certificate{Ballot: r.open.Ballot, Votes: votes}}}
}

// take removes and returns what certifier 0 has sent of type T.
func take[T any](r *rig) (found []*T) {
	var rest []any
	for _, m := range r.heard {
		if t, ok := m.(*T); ok {
			found = append(found, t)
		} else {
			rest = append(rest, m)
		}
	}
	r.heard = rest
	return found
}

func want[T any](r *rig) *T {
	r.t.Helper()
	found := take[T](r)
	if len(found) != 1 {
		r.t.Fatalf("the certifier sent %d of %T, want one; it also sent %+v (%v)", len(found), new(T), r.heard, r.Err())
	}
	return found[0]
}

func wantNo[T any](r *rig) {
	r.t.Helper()
	if found := take[T](r); len(found) > 0 {
		r.t.Fatalf("the certifier sent %T %+v", found[0], found[0])
	}
}

func (r *rig) wantVote(block chain.Block) {
	r.t.Helper()
	if !r.epoch.Committee[0].Verify(r.epoch.PrepareStatement(r.open.Ballot, block.Header), want[ballot.PrepareVote](r).Signature) {
		r.t.Fatal("the vote is not for that header")
	}
}

func (r *rig) wantRefusal(reason string) {
	r.t.Helper()
	wantNo[ballot.PrepareVote](r)
	if got := want[ballot.Refusal](r).Reason; !strings.Contains(got, reason) {
		r.t.Fatalf("refused because %q, want %q", got, reason)
	}
}
