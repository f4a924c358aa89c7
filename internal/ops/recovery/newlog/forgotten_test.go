package newlog

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/crypto/chain"
)

// Each recovery that is given up takes another key for every replica, and marks nothing.
func TestAShardIsRecoveredThoughTheRosterHasForgottenWhoMarkedIt(t *testing.T) {
	const term = 5000
	r := newRig(t)
	leader := r.AddStub(roster.AggregatorName(0, 2), nil)
	r.markLastIndex(leader, term, r.Roster.Certifiers())
	leader.Crash()
	for range 100 {
		r.Rekey(leader.Name)
	}
	restart := r.plan()
	if restart.Replaces != term {
		t.Errorf("it plans %+v", restart)
	}
	if err := r.enact(restart); err != nil {
		t.Fatal(err)
	}
}

func TestARecoveryPassesAForgottenKeysMarkThatOneNeededSeatHolds(t *testing.T) {
	r := newRig(t)
	r.onlyFive()
	leader := r.AddStub(roster.AggregatorName(0, 2), nil)
	r.markLastIndex(leader, 500, r.Roster.Certifiers()[:1])
	leader.Crash()
	r.forgetKeys()
	if err := r.enact(r.plan()); err != nil {
		t.Fatal(err)
	}
}

func (r *rig) forgetKeys() {
	for range roster.KeptKeys + 1 {
		r.Rekey(roster.AggregatorName(0, 2))
	}
}

// inventMark has seat 0 show the operator a claim and a mark that nobody signed.
func (r *rig) inventMark(p *simloop.Packet, term uint64) {
	if m, ok := p.Clone().(*certifier.Knowledge); ok && p.From.Name == roster.CertifierName(0) && p.To == r.operator {
		p.Message, m.Fence = m, fence.Export{{Claim: fence.Claim{Term: term, Replica: 2}, Mark: fence.Mark{Term: term, Replica: 2}}}
	}
}

func TestALiarWithNoKeyLeadsARecoveryNowhereFar(t *testing.T) {
	r := newRig(t)
	r.forgetKeys()
	r.publish(r.plan()) // and is then given up
	r.Hook = func(p *simloop.Packet) { r.inventMark(p, 1<<62) }
	if second := r.plan(); second.At.Term > 4*termMargin {
		t.Fatalf("it plans %+v", second)
	}
}

func TestALiarDoesNotEndARecoveryWhoseSearchIsSlow(t *testing.T) {
	h := newHiding(t)
	h.Isolate(wipedHolder, "aggregator-2-0", "aggregator-2-1") // so that the keeper is read
	h.forgetKeys()
	restart := h.plan()
	h.publish(restart)
	h.drops = func(p *simloop.Packet) bool {
		h.inventMark(p, restart.Replaces+1)
		return false
	}
	h.operator.Boot = func(env loop.Env) (loop.Handler, error) {
		slow := &searching{Loop: env.Loop}
		env.Loop = slow
		return StartEnact(env, h.config(), func(chain.Block) error {
			slow.took += time.Minute
			return nil
		}, func([]chain.Round) { h.done = true })
	}
	h.operator.Restart()
	h.wantEnd(true)
}

// searching is a loop that is held up by searches.
type searching struct {
	loop.Loop
	took time.Duration
}

func (s *searching) Elapsed() time.Duration { return s.Loop.Elapsed() + s.took }
