package sim

import (
	"reflect"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/ballot"
)

// Other faults end before a second attempt has failed. These last for many, so
// that the sequencer pauses between ballots, and each takes up the same uncertified rounds.

// failAttempts has every sequencer give up each attempt in place of a Prepare.
func (r *run) failAttempts() {
	d := r.between(2*time.Second, 15*time.Second)
	r.injected("attempts-fail", d)
	r.raise(d, &r.storm.failing, &r.storm.widespread)
}

// attemptFails is the sequencers' Config.FailAttempt. It spares a few, so that attempts end at different rounds.
func (r *run) attemptFails() bool { return r.storm.failing > 0 && r.Chance(0.9) }

// halfFinish lets only a few certifiers lock the next rounds, or commit them, and then stops the sequencer.
func (r *run) halfFinish() {
	few, locked, d := r.some(1+r.Rand().IntN(4), r.certifiers()), r.Chance(0.5), r.between(time.Second, 5*time.Second)
	r.injected("rounds-half-finished", few, locked, d)
	r.disrupt(d, func(p *simloop.Packet) {
		commit, ok := p.Message.(*ballot.Commit)
		p.Drop = ok && len(commit.Locked) > 0 == locked && !has(few, p.To)
	})
	r.later(d, func() {
		if leader := r.sequencer(); leader != nil {
			r.stop(leader, r.Chance(0.5), r.spell())
		}
	})
}

// starveCertification loses one step of every ballot, for longer than several timeouts.
func (r *run) starveCertification() {
	step := oneOf[any](r.Rand(), &ballot.Promised{}, &ballot.Prepare{}, &ballot.PrepareVote{}, &ballot.Commit{}, &ballot.LockVote{}, &ballot.CommitVote{})
	kind, d := reflect.TypeOf(step), r.between(8*time.Second, 25*time.Second)
	r.injected("ballots-lose-one-step", kind, d)
	r.disrupt(d, func(p *simloop.Packet) { p.Drop = reflect.TypeOf(p.Message) == kind })
}
