// Package newlog is the operator's part in giving a lost shard a new log. The roster and the
// certifiers call that a restart of the log, which has nothing to do with restarting a process.
//
//  1. A look waits until five certifiers have long heard no mark of the shard. It says
//     which rounds' leaves must exist, and what restart to sign.
//  2. A last look has five certifiers suspend the shard, so that it can accept nothing more.
//     The caller then publishes the restart in a roster, with new keys for the shard's replicas.
//  3. An enactment waits for the round in which the sequencer restarts the shard. If
//     the candidates have no quorum there is no sequencer, so it runs one itself.
//  4. The new replicas load their tree at that round or a later one, and no earlier.
//
// Every round is certified by the usual ballots, so no restart can fork the chain or
// go back in it, whatever the operator does. Each step can be repeated after a crash.
package newlog

import (
	"fmt"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/crypto/chain"
)

// Config is what a look and an enactment need besides the operator's loop.
type Config struct {
	Genesis chain.Block
	// Waiting, if set, is told often what is being waited for.
	Waiting func(string)
	// Suspending, if set, is called whenever a look asks for a suspension, or finds one.
	Suspending func()
	// Check, if set, is shown the certifiers' rounds before an enactment builds on them. Its error ends that.
	Check func(*Outlook) error
	// Stored, if set, returns what the archive and the backups have of a round that no node shows. It may be slow.
	Stored func(round uint64) []chain.Round
	// Down names the replicas of other shards that did not answer, in case rounds wait for them.
	Down []string
}

// task is what a look and an enactment share.
type task struct {
	env      loop.Env
	cfg      Config
	survey   *survey
	began    time.Duration
	ended    bool
	soughtAt time.Duration // see seekHandover
}

func newTask(env loop.Env, cfg Config) task {
	return task{env: env, cfg: cfg, survey: newSurvey(env, cfg.Genesis), began: env.Elapsed(), soughtAt: env.Elapsed()}
}

// repeat asks the certifiers, and reviews their answers, until the task ends.
func (t *task) repeat(review func()) {
	if t.ended {
		return
	}
	t.survey.ask()
	t.seekHandover()
	t.env.After(askEvery, func() {
		review()
		t.repeat(review)
	})
}

// seekHandover looks for a handover's round in the stores, once the nodes have had time to show it.
func (t *task) seekHandover() {
	number, lacks := t.survey.lacksHandover()
	if !lacks || t.cfg.Stored == nil || t.env.Elapsed()-t.soughtAt < recheckAfter {
		return
	}
	for _, round := range t.cfg.Stored(number) {
		_ = t.survey.learn(round) // another may be whole
	}
	t.soughtAt = t.env.Elapsed()
}

func (t *task) age() time.Duration { return t.env.Elapsed() - t.began }

func (t *task) fail(err error) {
	t.ended = true
	t.env.Fail(err)
}

func (t *task) waitFor(format string, args ...any) {
	if t.cfg.Waiting != nil {
		t.cfg.Waiting("waiting for " + fmt.Sprintf(format, args...))
	}
}
