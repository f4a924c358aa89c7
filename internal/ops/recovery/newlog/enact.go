package newlog

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sequencer"
	"keelstone.example/keelstone/proof"
)

// ErrSuperseded says that the certifiers do not honour a restart, and that only a new one will do.
var ErrSuperseded = errors.New("its old replicas got further than was known when the restart was drawn up")

// Rebuildable returns nil if the lost shards' leaves can be had up to an uncertified round. It may be slow.
type Rebuildable func(chain.Block) error

// enactor waits until the roster's restarts have happened, and is the sequencer while the replicas can have none.
type enactor struct {
	task
	rebuildable Rebuildable
	done        func([]chain.Round)

	journal   *journal
	sequencer *sequencer.Sequencer // nil unless it runs one
	verdicts  map[proof.Hash]verdict
	obstacle  error         // why a locked round was last passed over
	foundAt   time.Duration // its age when a locked round's leaves were last found
}

// StartEnact calls done once five certifiers know a round that has all the roster's restarts,
// or fails the loop. done gets the rounds that the operator has had certified, whose
// certificates nobody else need have, and last the newest round. Those are kept in env.FS.
func StartEnact(env loop.Env, cfg Config, rebuildable Rebuildable, done func([]chain.Round)) (loop.Handler, error) {
	e := &enactor{task: newTask(env, cfg), rebuildable: rebuildable, done: done, verdicts: map[proof.Hash]verdict{}}
	var err error
	e.journal, err = openJournal(env.FS)
	if err != nil {
		return nil, err
	}
	e.repeat(e.review)
	return e, nil
}

// Handle implements loop.Handler.
func (e *enactor) Handle(from roster.Node, m any) {
	if !e.survey.handle(from, m) && e.sequencer != nil {
		e.sequencer.Handle(from, m)
	}
}

func (e *enactor) review() {
	for _, round := range e.journal.rounds {
		_ = e.survey.learn(round) // if a handover is not known yet, the next review will do
	}
	if e.awaitsSeats() {
		return
	}
	latest := e.survey.latest
	awaited := e.env.Roster().Awaited(latest.Cut)
	if e.keepSequencing(latest, awaited); e.ended {
		return
	}
	e.tellLaggards()
	if len(awaited) == 0 {
		e.finishOnceKnown()
		return
	}
	// One seat can say that a restart is outdated, so the time that a search has taken does not count against it.
	overdue := e.age()-e.foundAt > 2*fence.Silence(e.env.Network.RoundLength)
	for _, restart := range awaited {
		if overdue && e.survey.outdates(restart) {
			e.fail(fmt.Errorf("shard %d: %w", restart.Shard, ErrSuperseded))
			return
		}
	}
	if e.explainWait() {
		return
	}
	if e.obstacle != nil {
		e.waitFor("five certifiers that have not locked a round whose leaves are missing, or for those leaves: %v", e.obstacle)
		return
	}
	e.waitFor("a certified round to restart shard %d", awaited[0].Shard)
}

// keep stores a certified round, or fails the task.
func (e *enactor) keep(round chain.Round) {
	if err := e.journal.add(round); err != nil {
		e.fail(fmt.Errorf("store round %d: %w", round.Header.Round, err))
	}
}

// tellLaggards repeats the announcements that a certifier has missed.
func (e *enactor) tellLaggards() {
	rounds := e.journal.rounds
	if e.survey.latest.Header.Round > e.journal.newest() {
		rounds = append(slices.Clip(rounds), e.survey.latest)
	}
	for seat, k := range e.survey.fresh {
		for _, round := range rounds {
			if k.Latest == nil || k.Latest.Header.Round < round.Header.Round {
				e.env.Send(roster.CertifierName(seat), &wire.Certified{Round: round})
			}
		}
	}
}

// finishOnceKnown waits for five certifiers, so that the new replicas will hear of the round.
func (e *enactor) finishOnceKnown() {
	knowing := e.survey.saying(func(k *certifier.Knowledge) bool {
		return k.Latest != nil && len(e.env.Roster().Awaited(k.Latest.Cut)) == 0
	})
	if !knowing.Quorum() {
		e.waitFor("five certifiers to hear of the restart: %d have", knowing.Len())
		return
	}
	e.keep(e.survey.latest)
	if !e.ended {
		e.ended = true
		e.done(e.journal.rounds)
	}
}
