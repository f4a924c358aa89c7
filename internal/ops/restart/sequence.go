package restart

import (
	"errors"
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
	var idle []uint16 // their new replicas have yet to work
	for _, restart := range e.env.Roster().Restarts {
		if span, _ := latest.Cut.Of(restart.Shard); span.Term <= restart.At.Term {
			idle = append(idle, restart.Shard)
		}
	}
	wanted := len(awaited) > 0 && e.survey.stoppedWithout(idle)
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
	env.Loop = toCertifiers{e.env}
	e.sequencer = sequencer.StartAlone(env, &operatorHistory{e, latest}, e.survey.promised()+1, sequencer.Config{LeavesLost: e.seekLeaves})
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

// operatorHistory is the sequencer.History of an enactment.
type operatorHistory struct {
	e      *enactor
	latest chain.Round
}

func (h *operatorHistory) Latest() chain.Round         { return h.latest }
func (h *operatorHistory) Handovers() []proof.Handover { return h.e.survey.judge.Handovers() }
func (h *operatorHistory) Learn(round chain.Round)     { h.e.keep(round) }

func (h *operatorHistory) Round(uint64) (chain.Round, error) {
	return chain.Round{}, errors.New("the operator keeps no history")
}
