package newlog

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

const (
	// flushRounds are more than can be certified with a shard's leaves once it has
	// stopped: those in flight, and those that it has labelled offers for.
	flushRounds = ballot.MaxAncestors + 1 + wire.MaxAhead + 2
	// aliveAfter is how long a shard must go on marking for a look to end with ErrAlive.
	aliveAfter = reportLife + 2*fence.WitnessWindow
)

// Reasons why a shard cannot be restarted.
var (
	ErrAlive       = errors.New("it has a leader, so it is not lost")
	ErrUnborn      = errors.New("the newest certified round does not name it: recover any other lost shard first, and if it still does not, move its replicas")
	ErrNoSequencer = errors.New("no round is being certified, as too many of the replicas that may sequence are away: bring their shards back first, " +
		"or recover those too if their disks are lost. If `keelstone status` says that replicas wait for the lost ones, run `keelstone resume --last-state` on them")
)

// Outlook is how some lost shards stand.
type Outlook struct {
	// Latest is the newest certified round, and Handovers lead up to it.
	Latest    chain.Round
	Handovers []proof.Handover
	// Locked are the rounds after Latest that may have to be certified before the restart, if the
	// rounds have stopped with the shards. Parents come first. If they have gone on, no later round changes a lost shard's roots.
	Locked []chain.Block
	// Binding says, by their headers' hashes, which of those no five certifiers that answer can pass over.
	Binding map[proof.Hash]bool
	// Silent lists every shard that could be restarted.
	Silent []uint16
	// Restarts are for the roster, one for each shard that was asked about.
	Restarts []roster.Restart
}

// Unavoidable lists the locked rounds that will be certified before any other of their number.
func (o *Outlook) Unavoidable() []chain.Block {
	return slices.DeleteFunc(slices.Clone(o.Locked), func(b chain.Block) bool { return !o.Binding[b.Header.Hash()] })
}

// looker waits until some shards can be restarted.
type looker struct {
	task
	shards []uint16
	done   func(*Outlook)
	// last is set if the shards are then to be suspended.
	last bool
	// stoppedBy is a round that was certified when none of the shards was marking any more.
	stoppedBy *uint64
}

// StartLook calls done once the shards can be restarted, or fails the loop. It changes nothing.
func StartLook(env loop.Env, cfg Config, shards []uint16, done func(*Outlook)) loop.Handler {
	l := &looker{task: newTask(env, cfg), shards: shards, done: done}
	l.repeat(l.review)
	return l
}

// StartLastLook is StartLook, and also waits until five certifiers have suspended the shards.
// From then on they can accept nothing, so the outlook stays true. However it ends, the
// caller must publish a new roster, with or without the restarts: see fence.Suspension.
func StartLastLook(env loop.Env, cfg Config, shards []uint16, done func(*Outlook)) loop.Handler {
	l := &looker{task: newTask(env, cfg), shards: shards, done: done, last: true}
	l.repeat(l.review)
	return l
}

// Handle implements loop.Handler.
func (l *looker) Handle(from roster.Node, m any) { l.survey.handle(from, m) }

func (l *looker) review() {
	if l.awaitsSeats() {
		return
	}
	if slices.ContainsFunc(l.shards, func(shard uint16) bool { return l.survey.suspended(shard) != 0 }) {
		l.noteSuspension()
	}
	if err := l.refusal(); err != nil {
		l.fail(err)
		return
	}
	if round, lacks := l.survey.lacksHandover(); lacks {
		l.waitFor("a node, the archive or a backup that has round %d, in which the committee handed over", round)
		return
	}
	round := l.survey.latest.Header.Round
	switch {
	case slices.ContainsFunc(l.shards, func(shard uint16) bool { return l.survey.marking(shard).Blocking() }):
		l.stoppedBy = nil
	case l.stoppedBy == nil:
		l.stoppedBy = &round
	}
	for _, shard := range l.shards {
		if silent := l.survey.silent(shard); !silent.Quorum() {
			l.waitFor("five certifiers to hear nothing of shard %d for %v: %d have", shard, fence.Silence(l.env.Network.RoundLength), silent.Len())
			return
		}
	}
	flushed := l.stoppedBy != nil && round >= *l.stoppedBy+flushRounds
	if !flushed && !l.survey.stoppedWithout(l.shards) {
		l.waitFor("%s", l.awaitedRounds())
		return
	}
	outlook, err := l.outlook()
	if err != nil {
		l.fail(err)
		return
	}
	if l.last && !l.suspend() {
		return
	}
	l.ended = true
	l.done(outlook)
}

// awaitedRounds explains a wait for rounds that should not need the lost shards. They can still need
// a minority of another, while their record is on the holders that an earlier release chose.
func (l *looker) awaitedRounds() string {
	if !l.survey.paused() || len(l.cfg.Down) == 0 {
		return "the rounds in flight to be certified"
	}
	return fmt.Sprintf("rounds, which have stopped and may need these replicas too: %s. Start them; or, if they are lost, "+
		"interrupt this command and `keelstone move` them first", strings.Join(l.cfg.Down, ", "))
}

// suspend asks the certifiers to suspend the shards, and reports whether five have. Each
// has heard nothing of them for the whole silence before, and notes nothing after.
func (l *looker) suspend() bool {
	l.noteSuspension()
	l.survey.suspend = &fence.Suspension{Roster: l.env.Roster().Version, Shards: l.shards}
	for _, shard := range l.shards {
		if seats := l.survey.suspended(shard); !l.survey.oneGeneration(seats) {
			l.waitFor("five certifiers to store that shard %d may accept no more spends: %d have", shard, seats.Len())
			return false
		}
	}
	return true
}

func (l *looker) noteSuspension() {
	if l.cfg.Suspending != nil {
		l.cfg.Suspending()
	}
}

// refusal says why the shards cannot be restarted, however long one waits.
func (l *looker) refusal() error {
	for _, shard := range l.shards {
		if l.survey.marking(shard).Blocking() && l.age() > aliveAfter {
			return fmt.Errorf("shard %d: %w", shard, ErrAlive)
		}
		if _, born := l.survey.latest.Cut.Of(shard); !born && l.age() > aliveAfter {
			return fmt.Errorf("shard %d: %w", shard, ErrUnborn)
		}
	}
	silent := slices.DeleteFunc(slices.Clone(l.env.Roster().Shards()), func(shard uint16) bool { return !l.survey.silent(shard).Quorum() })
	if l.survey.paused() && l.survey.stoppedWithout(silent) && !l.survey.stoppedWithout(l.shards) {
		return ErrNoSequencer
	}
	return nil
}

func (l *looker) outlook() (*Outlook, error) {
	o := &Outlook{Latest: l.survey.latest, Handovers: l.survey.judge.Handovers()}
	if l.survey.stoppedWithout(l.shards) {
		o.Locked, o.Binding = l.survey.locked()
	}
	for _, span := range o.Latest.Cut {
		if l.survey.silent(span.Shard).Quorum() {
			o.Silent = append(o.Silent, span.Shard)
		}
		if !slices.Contains(l.shards, span.Shard) {
			continue
		}
		restart, err := l.survey.plan(span)
		if err != nil {
			return nil, err
		}
		o.Restarts = append(o.Restarts, restart)
	}
	return o, nil
}
