package shard

import (
	"keelstone.example/keelstone/internal/cluster/passes"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/shard/admit"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/shard/propose"
	"keelstone.example/keelstone/proof"
)

// term is the parts that a replica has only while it leads.
type term struct {
	log      *shardlog.Log
	usePass  func(passes.Question) bool
	flow     *flow.Controller
	admitter *admit.Admitter
	proposer *propose.Proposer

	followers followersRoom

	othersLate     bool     // the sequencer last said that most other shards are
	sequencerKnows []uint16 // the shards that its roster splits from this one
}

func (t *term) handle(from roster.Node, m any) bool {
	if submit, ok := m.(*wire.Submit); ok {
		t.admitter.Submit(from, submit, t.usePass)
		return true
	}
	return t.proposer.Handle(from, m)
}

func (t *term) tick() {
	t.admitter.Tick()
}

func (r *Replica) beginTerm() {
	t := &term{log: r.log, usePass: r.usePass, flow: flow.NewController(r.cfg.Flow, r.env.Network.RoundLength, &r.gauges, r.env.Elapsed())}
	t.followers.began = r.env.Elapsed()
	t.proposer = propose.Start(r.env, propose.Config{
		Ledger: r.ledger, Log: r.log, Rounds: r.rounds, Flow: t.flow, Calendar: &r.calendar, Routes: r.routes, Wake: r.advance,
		Trip:     r.gauges.RoundTrip,
		Attested: func() { t.admitter.Accept() }, Awaited: func(after uint64) bool { return t.admitter.Awaited(after) },
	})
	t.admitter = admit.Start(r.env, admit.Config{
		Ledger: r.ledger, Log: r.log, Prover: r.prover, Outlet: r.outlet, Flow: t.flow,
		Sealed: r.calendar.Sealed, Paused: r.paused, SeatsFull: r.routes.Full, Shortage: r.shortage,
		CommitteeUntil: r.committeeUntil, AskCommittee: r.routes.AskExtra, Planned: r.calendar.Planned, Proposed: t.proposer.SendAhead, Marked: t.proposer.Marked,
		Certified: r.calendar.Certified, Newest: r.rounds.Newest, Witnessed: t.proposer.Witnessed, Deposit: t.proposer.Deposit,
	})
	r.term = t
	r.log.SetDues(t.proposer.Dues)
	r.env.Log.Info("leading", "term", r.elected, "round", r.ledger.Round(), "pending", t.admitter.Pending())
	r.announce()
}

func (r *Replica) endTerm() {
	t := r.term
	if t == nil {
		return
	}
	r.term = nil
	r.log.SetDues(nil)
	t.admitter.Stop()
	t.proposer.Stop()
	r.ledger.ForgetProposals()
	r.env.Log.Info("no longer leading")
}

// logHost is the replica as its log sees it.
type logHost struct{ r *Replica }

func (h logHost) Marked() {
	h.r.cosigner.Advance()
	h.r.advance()
}

func (h logHost) Leading(term uint64) {
	h.r.endTerm()
	h.r.elected = term
	h.r.advance()
}

func (h logHost) Following() {
	h.r.elected = 0
	h.r.endTerm()
	h.r.announce()
}

func (h logHost) Behind(need proof.Position) { h.r.loader.LogBehind(need) }

func (h logHost) Vet(data []byte) error { return ledger.Vet(h.r.env.Network.ID, data) }

func (h logHost) Premature(data []byte) bool {
	return ledger.Premature(data, h.r.shard, h.r.env.Roster(), h.r.rounds.HeardOf())
}
