package restart

import (
	"errors"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/fence"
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

// keepSequencing runs a sequencer on the newest round, until shard 0's new log has one of its own.
func (e *enactor) keepSequencing(latest chain.Round, awaited []roster.Restart) {
	restart, lost := e.env.Roster().RestartOf(0)
	span, _ := latest.Cut.Of(0)
	wanted := len(awaited) > 0 && lost && span.Term <= restart.At.Term
	overtaken := latest.Header.Round > e.journal.newest()
	if e.sequencer != nil && (!wanted || overtaken) {
		e.sequencer.Stop()
		e.sequencer = nil
	}
	if e.sequencer != nil || !wanted || !e.mayBuildOn(latest) {
		return
	}
	e.keep(latest)
	claim := fence.SignClaim(e.env.Network.ID, e.env.Key, 0, restart.At.Term, fence.ByOperator, 0)
	env := e.env
	env.Loop = toCertifiers{e.env}
	e.sequencer = sequencer.Start(env, &operatorLog{e, claim, latest}, sequencer.Config{LeavesLost: e.seekLeaves})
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
	}
	return v.err != nil
}

// toCertifiers is the loop of the operator's sequencer, which talks to nobody else.
// So no shard offers it anything, and its only rounds are restarts.
type toCertifiers struct{ loop.Env }

func (l toCertifiers) Send(to string, m any) {
	if n, _ := l.Roster().Node(to); n.Role == roster.Certifier {
		l.Env.Send(to, m)
	}
}

// operatorLog takes the place of shard 0's log. It keeps certificates and no records. The
// log's prepare certificates only guard against a third certifier that has lost state.
type operatorLog struct {
	e      *enactor
	claim  fence.Claim
	latest chain.Round
}

func (l *operatorLog) Claim() fence.Claim          { return l.claim }
func (l *operatorLog) Latest() chain.Round         { return l.latest }
func (l *operatorLog) Handovers() []proof.Handover { return l.e.survey.judge.Handovers() }
func (l *operatorLog) Records() [][]byte           { return nil }
func (l *operatorLog) Learn(round chain.Round)     { l.e.keep(round) }

func (l *operatorLog) Append(_ []byte, marked func()) { l.e.env.After(0, marked) }

func (l *operatorLog) Round(uint64) (chain.Round, error) {
	return chain.Round{}, errors.New("the operator keeps no history")
}
