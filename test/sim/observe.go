package sim

import (
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/rosters"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/shard/cosign"
	"keelstone.example/keelstone/proof"
)

// observe shows the checks one message as it leaves a node.
func (r *run) observe(from *life, to string, message any) {
	m := from.m
	if m.lie != honest {
		return // a liar's votes are taken for granted
	}
	r.noteSent(m, to, message)
	if m.certifies() {
		r.checkConduct(m, to, message)
		r.checkLateSignature(from, message)
	}
	r.checkCrew(m, to, message)
	r.noteMarked(from)
	switch message := message.(type) {
	case *wire.Status:
		r.onStatus(from, *message)
	case *rosters.Report:
		from.backsAnEntry = len(message.Backs) > 0
	case *ballot.Prepare:
		r.rounds.proposed(message.Open.Ballot, message.Proposal.Block)
	case *wire.Offer:
		r.checkCut(from, message.Cut)
		r.offers.offer(m.id.Shard, message)
	case *wire.Agenda:
		r.offers.agenda(message)
		r.rounds.closing(message)
	case *wire.StepQuery:
		r.noteQuery(from, message.StepID)
	case *ballot.Commit:
		r.rounds.committing(message)
	case *ballot.LockVote:
		r.rounds.locked(m, message)
	case *ballot.CommitVote:
		r.rounds.committed(m, message)
	case *wire.SlicePart:
		r.rounds.notePart(m, message)
		r.notePartsEntries(from, message)
		r.checkStep(m, to, message)
	case *wire.Certified:
		r.rounds.shown(m, message.Round.Checkpoint())
	case *wire.Latest:
		r.rounds.shown(m, message.Round.Checkpoint())
	case *certifier.Knowledge:
		for _, handover := range message.Handovers {
			r.rounds.shown(m, handover.Checkpoint)
		}
		if message.Latest != nil {
			r.rounds.shown(m, message.Latest.Checkpoint())
		}
	case *wire.Rounds:
		for _, round := range message.Rounds {
			r.rounds.shown(m, round.Checkpoint())
		}
	case *wire.Answers:
		r.spends.answered(from, message)
	case *wire.Receipts:
		r.spends.receipts(from, message)
	case *wire.Ahead:
		if f := &from.firstMark; message.Term == 0 || m.soloist { // a twin's marks are faked, and pass unseen
			r.logOf(m.id.Shard).streamed(m, message)
		} else if !f.isUnmarked(proof.Position{Term: message.Term, Index: message.Index}) {
			f.unmarked = append(f.unmarked, message)
		}
	case *cosign.Request:
		r.checkCut(from, message.Passage.To)
	case *shardlog.Append:
		if !r.storm.falseAppends[message] {
			r.logOf(m.id.Shard).appended(m, message)
		}
	case *shardlog.Signal:
		r.logOf(m.id.Shard).signalled(m, message)
	case *fence.Note:
		r.logOf(m.id.Shard).leads(m, message.Mark.Term)
		from.firstMark.sent(message)
	}
}

func (r *run) onStatus(from *life, status wire.Status) {
	if status.Leader {
		r.checkLead(from, status.Term)
	}
	if !status.Leader || status.Term != from.status.Term {
		clear(from.owed) // gateways send again to a new leader
	}
	from.status = status
	if status.Ready && status.Round < from.floor {
		r.failf("ready-too-soon", "%s is ready at round %d; every honest certifier knew round %d when it started", from.m, status.Round, from.floor)
	}
}

// noteStart sets how far a starting replica must catch up before it answers.
// A certifier does not sync its newest round, so its restart voids the bound.
func (r *run) noteStart(l *life) {
	if l.m.certifies() {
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

// noteHealth records when each shard last had an excuse for missing rounds: a
// fault of the whole network, or no majority of its replicas in working order.
func (r *run) noteHealth() {
	for _, shard := range r.Roster.Shards() {
		replicas, working := r.replicas(shard), 0
		for _, m := range replicas {
			if m.Up() && m.troubles == 0 && m.loss == nil {
				working++
			}
		}
		if r.storm.widespread > 0 || working <= len(replicas)/2 {
			r.logOf(shard).downAt = r.Elapsed()
		}
	}
}
