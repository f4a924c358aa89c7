package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/ballot"
	"keelstone.example/keelstone/internal/fence"
	"keelstone.example/keelstone/internal/intake"
	"keelstone.example/keelstone/internal/wire"
)

// observe shows the checks one message as it leaves a node.
func (r *run) observe(from *life, to string, message any) {
	m := from.m
	if m.lie != honest {
		return // a liar's votes are taken for granted
	}
	if m.certifies() {
		r.checkConduct(m, to, message)
	}
	switch message := message.(type) {
	case *wire.Status:
		r.onStatus(from, *message)
	case *ballot.Prepare:
		r.rounds.proposed(message.Open.Ballot, message.Proposal.Block)
	case *wire.SliceRequest:
		if to == m.Name { // other shards may be asked rounds ahead
			r.rounds.closing(message)
		}
	case *ballot.Commit:
		r.rounds.committing(message)
	case *ballot.CommitVote:
		r.rounds.voted(m, message)
	case *wire.SlicePart:
		r.rounds.notePart(m, message)
	case *wire.Certified:
		r.rounds.shown(m, message.Round.Checkpoint())
	case *wire.Latest:
		r.rounds.shown(m, message.Round.Checkpoint())
	case *wire.Rounds:
		for _, round := range message.Rounds {
			r.rounds.shown(m, round.Checkpoint())
		}
	case *wire.Heir:
		m.settled = message.Settled
	case *wire.Answers:
		r.spends.answered(from, message)
	case *wire.Ahead:
		r.logOf(m.id.Shard).streamed(m, message)
	case *intake.Append:
		r.logOf(m.id.Shard).appended(m, message)
	case *intake.Signal:
		r.logOf(m.id.Shard).signalled(m, message)
	case *fence.Note:
		r.logOf(m.id.Shard).leads(m, message.Mark.Term)
	}
}

func (r *run) onStatus(from *life, status wire.Status) {
	if !status.Leader || status.Term != from.status.Term {
		clear(from.owed) // gateways send again to a new leader
		from.excused = 0
	}
	if from.status = status; status.Ready && status.Round < from.floor {
		r.failf("ready-too-soon", "%s is ready at round %d; every honest certifier knew round %d when it started", from.m, status.Round, from.floor)
	}
}

// noteStart sets how far a starting replica must catch up before it answers.
// A certifier does not sync its newest round, so its restart voids the bound.
func (r *run) noteStart(l *life) {
	if l.m.certifies() {
		if l.m.rotten { // it may have lost state, but must keep to what it says from now on
			l.m.conduct = conduct{}
		}
		for _, m := range r.machines {
			if m.life != nil {
				m.life.floor = 0
			}
		}
		return
	}
	l.floor = r.rounds.number()
	for _, c := range r.certifiers() {
		if c.lie == honest {
			l.floor = min(l.floor, c.life.status.Round)
		}
	}
}

// settleTime is how long a shard may take to get back to work after a fault.
const settleTime = 3 * time.Second

// roundsToNotice is how many rounds a leader that is cut off from the sequencer
// may miss while spends wait.
const roundsToNotice = 4

// working reports whether a shard has no excuse for missing a round that closed at this time.
func (r *run) working(shard uint16, closed time.Duration) bool {
	if m := r.leader(shard); m != nil && m.unheard > 0 && m.life.excused < roundsToNotice {
		if slices.ContainsFunc(r.spends.open, func(a acceptance) bool { return a.shard == shard }) {
			m.life.excused++
		}
		return false
	}
	return closed-r.logOf(shard).downAt > settleTime
}

// noteHealth records when each shard last had an excuse for missing rounds: a
// fault of the whole network, no majority of its replicas in working order, or
// no quorum without a liar, which can then choose the shards that it holds.
func (r *run) noteHealth() {
	certifiers := r.certifiers()
	sound := r.machinesWhere(func(m *machine) bool { return m.certifies() && m.lie == honest && m.Up() && m.troubles == 0 })
	liarsDecide := len(sound) < quorum && slices.ContainsFunc(certifiers, func(m *machine) bool { return m.lie != honest })
	for _, shard := range r.Roster.Shards() {
		replicas, working := r.replicas(shard), 0
		for _, m := range replicas {
			if m.Up() && m.troubles == 0 && m.loss == nil {
				working++
			}
		}
		if r.storm.widespread > 0 || liarsDecide || working <= len(replicas)/2 {
			r.logOf(shard).downAt = r.Elapsed()
		}
	}
}
