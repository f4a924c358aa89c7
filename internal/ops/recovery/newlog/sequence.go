package newlog

import (
	"errors"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sequencer"
	"keelstone.example/keelstone/proof"
)

// recheckAfter is how long leaves that could not be found count as lost.
const recheckAfter = 5 * time.Second

// verdict is how the search for one locked round's leaves ended, and when.
type verdict struct {
	err error
	at  time.Duration
}

// keepSequencing runs a sequencer on the newest round, for as long as the replicas can have none of their own.
func (e *enactor) keepSequencing(latest chain.Round, awaited []roster.Restart) {
	wanted := len(awaited) > 0 && e.survey.stoppedWithout(e.idle())
	overtaken := latest.Header.Round > e.journal.newest()
	if e.sequencer != nil && (!wanted || overtaken) {
		e.sequencer.Stop()
		e.sequencer = nil
	}
	if e.sequencer != nil || !wanted || !e.mayBuildOn(latest) {
		return
	}
	e.keep(latest)
	env := e.env
	env.Loop = withoutShards{e.env}
	e.sequencer = sequencer.StartForOperator(env, &operatorHost{e, latest}, e.survey.promised()+1)
}

// idle lists the restarted shards whose new replicas have yet to work.
func (e *enactor) idle() (shards []uint16) {
	for _, restart := range e.env.Roster().Restarts {
		if span, _ := e.survey.latest.Cut.Of(restart.Shard); span.Term <= restart.At.Term {
			shards = append(shards, restart.Shard)
		}
	}
	return shards
}

// explainWait reports whether the sequencer waits for some nodes, and if so tells the operator.
func (e *enactor) explainWait() bool {
	if e.sequencer == nil || e.obstacle != nil {
		return false
	}
	silent := e.sequencer.Awaited()
	if len(silent) > 0 {
		e.waitFor("replicas that keep the sequencer's record: %s", strings.Join(silent, ", "))
	}
	return len(silent) > 0
}

// mayBuildOn asks the caller, who may know of a later round. If that is a handover, the survey is still looking for it.
func (e *enactor) mayBuildOn(latest chain.Round) bool {
	if e.cfg.Check == nil {
		return true
	}
	outlook := &Outlook{Latest: latest}
	outlook.Locked, outlook.Binding = e.survey.locked()
	err := e.cfg.Check(outlook)
	if _, lacks := e.survey.lacksHandover(); err != nil && !lacks {
		e.fail(err)
	}
	return err == nil
}

// seekLeaves is the sequencer's LeavesLost: it reports that the search failed. A search is
// slow, so its verdict is kept, for good if the leaves were found and for a while if not.
func (e *enactor) seekLeaves(block chain.Block) (lost bool) {
	hash := block.Header.Hash()
	v, sought := e.verdicts[hash]
	worthRetrying := v.err != nil && e.env.Elapsed()-v.at > recheckAfter
	if !sought || worthRetrying {
		v.err = e.rebuildable(block)
		v.at = e.env.Elapsed()
		e.verdicts[hash], e.obstacle = v, v.err
		if v.err == nil {
			e.foundAt = e.age()
		}
	}
	return v.err != nil
}

// withoutShards is the loop of the operator's sequencer, which talks to replicas only as holders.
// So no shard offers it anything, and its only rounds are restarts.
type withoutShards struct{ loop.Env }

func (l withoutShards) Send(to string, m any) {
	_, reads := m.(*sequencer.Read)
	_, writes := m.(*sequencer.Write)
	if n, _ := l.Roster().Node(to); n.Role == roster.Certifier || reads || writes {
		l.Env.Send(to, m)
	}
}

// operatorHost is the sequencer.Operator of an enactment.
type operatorHost struct {
	e      *enactor
	latest chain.Round
}

func (h *operatorHost) Latest() chain.Round           { return h.latest }
func (h *operatorHost) Handovers() []proof.Handover   { return h.e.survey.judge.Handovers() }
func (h *operatorHost) Learn(round chain.Round)       { h.e.keep(round) }
func (h *operatorHost) Consider(round chain.Round)    { _ = h.e.survey.learn(round) } // another holder may have a true one
func (h *operatorHost) Lost(shard uint16) bool        { return slices.Contains(h.e.idle(), shard) }
func (h *operatorHost) LeavesLost(b chain.Block) bool { return h.e.seekLeaves(b) }

func (h *operatorHost) Round(uint64) (chain.Round, error) {
	return chain.Round{}, errors.New("the operator keeps no history")
}
