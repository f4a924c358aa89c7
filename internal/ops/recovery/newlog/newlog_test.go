package newlog

import (
	"crypto/ed25519"
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/certifier/check"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardtest"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// rig is seven real certifiers and the operator, on a network that has no replica running.
type rig struct {
	*simloop.World
	t        *testing.T
	operator *simloop.Node
	waiting  string
	seats    [roster.Seats]shardtest.SeatData
}

func newRig(t *testing.T) *rig { return newRigOf(t, 1) }

func newRigOf(t *testing.T, shards int) *rig {
	r := &rig{World: simloop.New(1, simloop.Options{Shards: shards}), t: t}
	for _, c := range r.Roster.Certifiers() {
		r.Add(c.Name, func(env loop.Env) (loop.Handler, error) {
			return certifier.Start(env, certifier.Config{Standing: &r.seats[c.Index], Check: check.Config{Workers: 1}})
		})
	}
	r.operator = r.AddStopped(roster.OperatorName, nil)
	r.Run(time.Second)
	return r
}

func (r *rig) config() Config {
	return Config{Genesis: r.Genesis, Waiting: func(what string) { r.waiting = what }}
}

// await runs a task of the operator's until it is done or has failed.
func (r *rig) await(start simloop.Boot, done func() bool) error {
	r.t.Helper()
	r.operator.Boot = start
	r.operator.Restart()
	limit := 10 * fence.Silence(r.Network.RoundLength)
	if !r.RunUntil(limit, func() bool { return done() || r.operator.Err != nil }) {
		r.t.Fatalf("after %v it is still %s", limit, r.waiting)
	}
	return r.operator.Err
}

func (r *rig) look() (outlook *Outlook, err error) {
	r.t.Helper()
	err = r.await(func(env loop.Env) (loop.Handler, error) {
		return StartLook(env, r.config(), []uint16{0}, func(o *Outlook) { outlook = o }), nil
	}, func() bool { return outlook != nil })
	return outlook, err
}

func (r *rig) publish(s roster.Restart) {
	for _, n := range r.Roster.Replicas(s.Shard) {
		r.Rekey(n.Name)
	}
	r.Roster.SetRestart(s)
}

// enact publishes a restart, and waits for a certified round that makes it.
func (r *rig) enact(s roster.Restart) error {
	r.t.Helper()
	r.publish(s)
	var rounds []chain.Round
	err := r.await(func(env loop.Env) (loop.Handler, error) {
		return StartEnact(env, r.config(), func(chain.Block) error { return nil }, func(certified []chain.Round) { rounds = certified })
	}, func() bool { return rounds != nil })
	if err == nil && s.Awaits(rounds[len(rounds)-1].Cut) {
		r.t.Fatal("the restart has not happened")
	}
	return err
}

func (r *rig) plan() roster.Restart {
	r.t.Helper()
	outlook, err := r.look()
	if err != nil {
		r.t.Fatal(err)
	}
	return outlook.Restarts[0]
}

// openBallot has a replica of shard 0 get some certifiers' promises in a term that it never won.
func (r *rig) openBallot(term uint64, seats int) {
	liar := r.AddStub(roster.AggregatorName(0, 2), nil)
	open := ballot.SignOpen(ballot.CurrentEpoch(r.Network, nil), proof.Ballot{Term: term, Attempt: 1}, liar.Name, liar.Key)
	loop.Broadcast(liar.Env, r.Roster.Certifiers()[:seats], &open)
	r.Run(time.Second)
	liar.Crash()
}

// votes are those of the first five certifiers.
func (r *rig) votes(statement []byte) (votes []proof.Vote) {
	for _, c := range r.Roster.Certifiers()[:proof.Quorum] {
		votes = append(votes, proof.Vote{Signer: uint8(c.Index), Signature: proof.Signature(ed25519.Sign(r.Keys[c.Name], statement))})
	}
	return votes
}

// onlyFive stops the last two certifiers, so that each of the rest is needed.
func (r *rig) onlyFive() {
	r.Node(roster.CertifierName(5)).Kill()
	r.Node(roster.CertifierName(6)).Kill()
}

// A certifier promises a ballot on one key's word, in any term up to the ceiling, with no mark.
func TestARestartOutbidsTheLastBallotOfTheLostLog(t *testing.T) {
	for _, term := range []uint64{1, 5000, fence.Ceiling(simloop.Start, 0)} {
		for _, seats := range []int{1, roster.Seats} {
			r := newRig(t)
			r.onlyFive()
			r.openBallot(term, seats)
			if err := r.enact(r.plan()); err != nil {
				t.Errorf("after %d promises in term %d: %v", seats, term, err)
			}
		}
	}
}

func TestARestartOutbidsABallotThatCameAfterItsPlan(t *testing.T) {
	r := newRig(t)
	r.onlyFive()
	first := r.plan()
	r.openBallot(1_000_000, 1)
	if err := r.enact(first); err != nil {
		t.Fatal(err)
	}
}

// certifyCut has a liar get the first round certified with this cut, and dated as far ahead as it may be.
func (r *rig) certifyCut(liar *simloop.Node, at proof.Position) {
	cut := slices.Clone(r.Genesis.Cut)
	cut[0].Position = at
	block, epoch, first := r.Genesis.Child(r.latestDate(), cut, r.Genesis.Roots, 0, nil), ballot.CurrentEpoch(r.Network, nil), proof.Ballot{Term: 1, Attempt: 1}
	open := ballot.SignOpen(epoch, first, liar.Name, liar.Key)
	prepared := ballot.Prepared{Ballot: first, Block: block, Votes: r.votes(epoch.PrepareStatement(first, block.Header))}
	loop.Broadcast(liar.Env, r.Roster.Certifiers(), ballot.SignCommit(epoch, open, prepared, liar.Key))
	r.Run(100 * time.Millisecond)
	round := chain.Round{Block: block, Certificate: proof.Certificate{Ballot: first, Votes: r.votes(epoch.CommitStatement(first, block.Header))}}
	loop.Broadcast(liar.Env, r.Roster.Certifiers(), &wire.Certified{Round: round})
	r.Run(100 * time.Millisecond)
}

func (r *rig) latestDate() int64 {
	return simloop.Start.Add(r.Elapsed() + ballot.MaxClockLead).UnixMilli()
}

// markLastIndex has a liar, with a follower behind it, claim a term at some certifiers, and mark the last index in it.
func (r *rig) markLastIndex(liar *simloop.Node, term uint64, certifiers []roster.Node) {
	claim := fence.SignClaim(r.Network.ID, liar.Key, 0, term, 2, 0)
	loop.Broadcast(liar.Env, certifiers, shardtest.Note(r.World, claim, math.MaxUint64))
	r.Run(50 * time.Millisecond)
}

func TestARestartFollowsTheFurthestCutThatALiarCanHaveCertified(t *testing.T) {
	r := newRig(t)
	r.onlyFive()
	liar := r.AddStub(roster.AggregatorName(0, 2), nil)
	cut := proof.Position{Term: uint64(r.latestDate()), Index: wire.MaxSliceEntries}
	r.certifyCut(liar, cut)
	r.markLastIndex(liar, fence.Ceiling(simloop.Start.Add(r.Elapsed()), 0), r.Roster.Certifiers())
	liar.Crash()

	restart := r.plan()
	if restart.At.Term <= cut.Term || restart.At.Index <= cut.Index {
		t.Fatalf("after a cut at %v it plans %+v", cut, restart)
	}
	if err := r.enact(restart); err != nil {
		t.Fatal(err)
	}
}

// A liar needs no mark to move its cut, so it can be silent and still do so before the roster comes.
func TestARestartThatALiarsCutOvertookGivesWayToALaterOne(t *testing.T) {
	for _, beyond := range []uint64{0, 1 << 30} {
		r := newRig(t)
		r.onlyFive()
		first, liar := r.plan(), r.AddStub(roster.AggregatorName(0, 2), nil)
		r.certifyCut(liar, proof.Position{Term: first.At.Term + beyond, Index: 1})
		liar.Crash()
		if err := r.enact(first); !errors.Is(err, ErrSuperseded) {
			t.Fatalf("the first restart ends with %v", err)
		}
		if err := r.enact(r.plan()); err != nil {
			t.Fatal(err)
		}
	}
}

// A certifier holds a mark that is past its own clock if that is set back, or if it starts and its peers' are ahead.
func TestALiarCannotClimbPastTheClockByWayOfASlowOne(t *testing.T) {
	r := newRig(t)
	r.onlyFive()
	liar, term := r.AddStub(roster.AggregatorName(0, 2), nil), fence.Ceiling(simloop.Start.Add(r.Elapsed()), 0)
	r.markLastIndex(liar, term, r.Roster.Certifiers())
	r.Node(roster.CertifierName(0)).ClockOffset = -time.Second
	for step := uint64(1 << 20); step > 0; step /= 4 {
		for climbed := range uint64(8) {
			r.markLastIndex(liar, term+(climbed+1)*step, r.Roster.Certifiers()[:1])
		}
	}
	liar.Crash()
	err := r.enact(r.plan())
	if errors.Is(err, ErrSuperseded) { // one seat alone holds the last mark
		err = r.enact(r.plan())
	}
	if err != nil {
		t.Fatal(err)
	}
}

// The certifiers of an earlier release did not judge a cut, so a liar could have any position certified.
func TestALookPlansNoRestartThatCannotHappen(t *testing.T) {
	for _, at := range []proof.Position{{Term: 1, Index: math.MaxUint64 - 5}, {Term: math.MaxUint64 - 5, Index: 1}, {Term: 1 << 60, Index: 1}} {
		r := newRig(t)
		r.Genesis.Cut[0].Position = at
		outlook, err := r.look()
		if err != nil {
			continue // it has changed nothing
		}
		s := outlook.Restarts[0]
		if s.At.Index <= at.Index || s.At.Term <= at.Term || s.At.Term >= fence.Ceiling(simloop.Start.Add(time.Hour), 0) {
			t.Errorf("after a cut at %v it plans %+v, which no round can make or no replica can follow", at, s)
		}
	}
}

func TestARestartOutlastsAPowerLossOfTheWholeCommittee(t *testing.T) {
	r := newRig(t)
	if err := r.enact(r.plan()); err != nil {
		t.Fatal(err)
	}
	for _, c := range r.Roster.Certifiers() {
		r.Node(c.Name).Crash()
	}
	for _, c := range r.Roster.Certifiers() {
		r.Node(c.Name).Restart()
	}
	outlook, err := r.look()
	if err != nil || len(r.Roster.Awaited(outlook.Latest.Cut)) > 0 {
		t.Fatalf("the certifiers have forgotten the round of the restart: %v", err)
	}
}
