package sim

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/internal/ops/recovery/newlog"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

const (
	maxLosses, maxOperatorCrashes = 2, 6 // in one run
	// recoveryLimit is how many silences a recovery may take once all is healed.
	// A restart that is superseded takes two to find that out, and two more.
	recoveryLimit = 7
)

// stage is how far the operator's command has come. It outlasts a crash, as the command's files do.
type stage int

const (
	idle   stage = iota
	struck       // shards are about to be lost
	looking
	suspending // the last look
	enacting
)

// operator runs the product's look and enactment. It stands in for the rest of `recover`:
// it takes from the model the leaves that checkers would have kept.
type operator struct {
	*machine
	stage           stage
	shards, later   []uint16 // to recover now, and after those
	fate            fate
	losses, crashes int
	said            []any  // in its ballots
	version         uint64 // of the roster when the command last started
	suspended       bool   // a certifier may have suspended the shards
	checks          restartChecks
}

func (r *run) startOperator() {
	if !slices.ContainsFunc([]uint64{Restarts, PowerCuts, LostHolders, RecoveriesBesideDead, GivenUpReplicas, ForgottenRecoveries, OutdatedOperators}, r.inTheme) {
		return
	}
	r.Network.Generated = proof.Generated{Leaves: r.plan.genesis.Leaves, Seed: r.plan.genesis.Seed} // for subtrees that have no base yet
	o := &operator{machine: &machine{run: r, id: roster.NewNode(roster.Operator, 0, 0)}, checks: newRestartChecks()}
	o.Node, r.operator = r.AddStopped(roster.OperatorName, o.boot), o
	r.every(superviseEvery, o.supervise)
	if r.plan.story == nil {
		r.later(r.between(2*time.Second, 8*time.Second), r.loseShards)
	}
}

func (o *operator) begin(what fate) {
	o.stage, o.fate, o.Disk = looking, what, disk.NewMem()
	o.Restart()
}

// next goes on to the shards that are left, if any are.
func (o *operator) next() {
	if len(o.shards) == 0 {
		o.shards, o.later = o.later, nil
	}
	o.stage = either(len(o.shards) > 0, looking, idle)
}

// supervise runs the command again after a crash, or as its error says to.
func (o *operator) supervise() {
	r, err := o.run, o.Err
	r.keepOutcasts()
	o.Err = nil
	switch {
	case err == nil:
	case errors.Is(err, newlog.ErrSuperseded):
		r.saw("restarts-superseded")
		o.stage = looking
	case errors.Is(err, newlog.ErrAlive):
		r.saw("live-shards-not-restarted")
		o.callOff()
		o.shards = slices.DeleteFunc(o.shards, func(shard uint16) bool { return r.leader(shard) != nil && o.checks.isMarking(r, shard) })
		o.next()
	case errors.Is(err, newlog.ErrUnborn): // the newest shard's split is only locked, for all that the certifiers know
		o.callOff()
		r.saw("shards-lost-at-their-birth")
		if newest := slices.Max(o.shards); len(o.shards) > 1 {
			o.shards, o.later = slices.DeleteFunc(o.shards, func(shard uint16) bool { return shard == newest }), append(o.later, newest)
		}
	case errors.Is(err, newlog.ErrNoSequencer): // the storm has stopped most candidates
		o.callOff()
	default:
		r.failf("node-stopped", "the operator: %v", err)
	}
	if !o.Up() && o.heldDown == 0 {
		o.Restart()
	}
}

// callOff lets suspended shards go on.
func (o *operator) callOff() {
	if r := o.run; o.suspended {
		r.saw("suspensions-lifted")
		r.Roster, o.suspended = r.Roster.Next(), false
	}
	o.stage = looking
}

func (o *operator) boot(env loop.Env) (loop.Handler, error) {
	r := o.run
	l := &life{Loop: env.Loop, m: o.machine, node: simloop.HandlerFunc(func(roster.Node, any) {})}
	o.life, env.Loop, o.version = l, l, env.Roster().Version
	o.Disk.SetHook(o.onDisk)
	cfg := newlog.Config{Genesis: r.Genesis, Waiting: func(what string) { env.Log.Debug(what) }, Suspending: func() { o.suspended = true }}
	var err error
	switch o.stage {
	case looking:
		l.node = newlog.StartLook(env, cfg, o.shards, o.looked)
		if o.fate == unharmed && r.rounds.issued > 0 && r.Chance(0.5) {
			l.After(0, o.signBlindly)
		}
	case suspending:
		l.node = newlog.StartLastLook(env, cfg, o.shards, o.gaveUp)
	case enacting:
		o.mayCrashMidStep()
		l.node, err = newlog.StartEnact(env, cfg, o.rebuildable, o.enacted)
	}
	return l, err
}

// mayCrash reports whether it has stopped the command, for a moment.
func (o *operator) mayCrash(chance float64) bool {
	r := o.run
	if o.crashes == maxOperatorCrashes || !r.Chance(chance) {
		return false
	}
	o.crashes++
	r.injected("operator-crash", o.stage)
	r.stop(o.machine, true, r.spell())
	return true
}

func (o *operator) mayCrashMidStep() {
	rng := o.run.Rand()
	step := oneOf[any](rng, nil, &ballot.Open{}, &ballot.Prepare{}, &ballot.Commit{}, &wire.Certified{})
	o.fuse = &fuse{kind: reflect.TypeOf(step), left: 1 + rng.IntN(14), blow: func() { o.mayCrash(0.7) }}
}

// looked goes on to the last look, at times only after so long that the shards may have come back.
func (o *operator) looked(outlook *newlog.Outlook) {
	r := o.run
	o.checks.looked(r, outlook, o.fate)
	if o.mayCrash(0.1) {
		return
	}
	o.secure(outlook.Latest, func() {
		wait := either(o.fate == missing && r.Chance(0.5), r.between(0, r.silence()), 0)
		o.life.After(wait, func() {
			o.stage = suspending
			o.Restart()
		})
	})
}

// gaveUp publishes the restart, at times only after so long that the suspended shards may have come back.
func (o *operator) gaveUp(outlook *newlog.Outlook) {
	r := o.run
	o.checks.gaveUp(r, o.shards)
	if o.mayCrash(0.1) {
		return
	}
	o.secure(outlook.Latest, func() {
		wait := either(o.fate == missing && r.Chance(0.5), r.between(0, r.silence()), 0)
		o.life.After(wait, func() {
			if r.Roster.Version != o.version { // a real operator makes one change at a time
				o.Restart()
				return
			}
			o.publish(outlook.Restarts)
		})
	})
}

// signBlindly restarts shards with no look at them, which leaves it to the certifiers to wait.
func (o *operator) signBlindly() {
	r := o.run
	var restarts []roster.Restart
	for _, shard := range o.shards {
		last := r.logOf(shard).last
		previous, _ := r.Roster.RestartOf(shard)
		at := proof.Position{Term: max(last.Term, previous.At.Term) + 1000, Index: max(last.Index, previous.At.Index) + 1_000_000}
		restarts = append(restarts, roster.Restart{Shard: shard, Replaces: last.Term - min(last.Term, r.Rand().Uint64N(2)), At: at})
	}
	r.injected("restart-signed-blindly", restarts)
	o.fate = destroyed
	o.publish(restarts)
}

func (o *operator) publish(restarts []roster.Restart) {
	r := o.run
	before := r.Roster
	r.replaceReplicas(o.shards)
	for _, s := range restarts {
		r.Roster.SetRestart(s)
		o.checks.published = append(o.checks.published, s)
	}
	r.notef("published %+v", restarts)
	if err := errors.Join(r.Roster.Check(), before.CheckSuccessor(r.Roster)); err != nil {
		r.failf("bad-restart", "%v", err)
	}
	o.stage, o.suspended = enacting, false
	if !o.mayCrash(0.2) {
		o.Restart()
	}
}

func (o *operator) rebuildable(block chain.Block) error {
	if o.checks.leavesLost(o.run, block, o.shards) {
		return errors.New("nobody has its leaves")
	}
	return nil
}

func (o *operator) enacted(rounds []chain.Round) {
	if o.mayCrash(0.2) {
		return
	}
	for _, round := range rounds {
		o.checks.keep(round)
	}
	o.secure(rounds[len(rounds)-1], func() {
		o.run.saw("recoveries")
		o.shards, o.Disk = nil, disk.NewMem()
		o.next()
		o.Restart()
	})
}

// secure completes the archive up to a round that the command holds, however stale the archive is, and then calls done.
func (o *operator) secure(latest chain.Round, done func()) {
	upTo := latest.Header.Round
	o.checks.keep(latest)
	err := o.archiveRounds(upTo)
	for _, shard := range o.shards {
		err = errors.Join(err, o.archiveLeaves(shard, upTo))
	}
	if err != nil {
		o.run.notef("cannot complete the archive: %v", err)
		o.life.After(time.Second, func() { o.secure(latest, done) })
		return
	}
	done()
}

func (o *operator) archiveRounds(upTo uint64) error {
	r, ctx := o.run, context.Background()
	if !slices.Contains(o.shards, 0) {
		return nil
	}
	head, err := r.archive.reader.RoundsChain().Find(ctx, archive.Newest)
	if err != nil || head.Last >= upTo {
		return err
	}
	var rounds []chain.Round
	for n := head.Last + 1; n <= upTo; n++ {
		round, ok := o.checks.kept[n]
		if !ok {
			r.failf("certificate-lost", "neither the archive, an honest certifier nor the operator has had round %d", n)
			return fmt.Errorf("no round %d", n)
		}
		rounds = append(rounds, round)
	}
	_, err = r.archive.reader.PutRounds(ctx, r.rounds.chain[head.Last].Header, rounds)
	return err
}

func (o *operator) archiveLeaves(shard uint16, upTo uint64) error {
	r, ctx := o.run, context.Background()
	head, err := r.archive.reader.LeavesChain(shard).Find(ctx, archive.Newest)
	if head.Last == 0 { // the chain starts after the shard's birth
		born := func(round proposal) bool { _, ok := round.Cut.Of(shard); return ok }
		head.Last = uint64(slices.IndexFunc(r.rounds.chain, born))
		head.NeedsBase = head.Last
	}
	if err != nil || head.Last >= upTo {
		return err
	}
	run := archive.Run{Link: archive.Link{First: head.Last + 1, Last: upTo, NeedsBase: head.NeedsBase}, Shard: shard}
	for _, leaf := range r.rounds.model.leaves {
		if head.Last < leaf.Round && leaf.Round <= upTo && r.rounds.chain[leaf.Round-1].Cut.Owner(leaf.ID[0]).Shard == shard {
			run.Leaves = append(run.Leaves, leaf)
		}
	}
	slices.SortFunc(run.Leaves, proof.ChainOrder)
	var spends []spendbatch.Spend
	for _, leaf := range run.Leaves {
		signed := r.spends.byState[leaf.ID]
		i := slices.IndexFunc(signed, func(s *spend) bool { return !s.forged && s.Payload == leaf.Payload })
		spends = append(spends, signed[i].Append(nil))
	}
	r.result.Counts["seen/leaves-that-the-archive-lacked"] += len(spends)
	_, err = r.archive.reader.PutRun(ctx, run, spends)
	return err
}

// awaitRecovery lets the operator finish, once the storm is over.
func (r *run) awaitRecovery() {
	if o := r.operator; o != nil {
		r.require("never-restarted", recoveryLimit*r.silence(), func() string {
			return either(o.stage == idle, "", fmt.Sprintf("the recovery of shards %v is at stage %d", o.shards, o.stage))
		})
	}
}
