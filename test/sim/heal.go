package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// How long each step of the recovery may take.
const (
	resumeLimit = 20 * time.Second
	// readyLimit allows for a failed handover, which is tried again after 30 s.
	readyLimit  = 50 * time.Second
	answerLimit = 30 * time.Second
	pollEvery   = 200 * time.Millisecond
	// proofsEach is how many certified states each replica must prove at the end.
	proofsEach = 24
)

// heal ends every fault but the lies of two certifiers, and requires the
// network to recover by itself, unless three seats say that they have lost their data.
func (r *run) heal() {
	r.endStorm()
	r.awaitRecovery()
	r.awaitRepairs()
	healed, round := r.Elapsed(), r.rounds.number()
	r.require("stalled", resumeLimit, func() string {
		if r.rounds.issued <= round {
			r.resumeThreeSeats()
			return fmt.Sprintf("no round after %d is certified", round)
		}
		return ""
	})
	r.result.Resumed = r.Elapsed() - healed
	r.gateway.closed = true
	r.awaitPacedSeats()
	r.require("never-ready", readyLimit, func() string {
		r.resumeThreeSeats() // rounds can go on with the votes of liars that brief nobody
		return r.unready()
	})
	r.lastErrands()
	r.requireAnswers(r.rounds.issued)
	r.requireAudit()
}

// requireAudit has the audit that the storm left open finish, however many pages it has to go.
func (r *run) requireAudit() {
	d := &r.gateway.readers
	for d.auditor != nil && !r.failed() {
		cursor := d.auditor.Cursor()
		r.require("audit-stalled", answerLimit, func() string {
			if d.auditor == nil || d.auditor.Cursor() != cursor {
				return ""
			}
			d.askForPage(r.gateway)
			return fmt.Sprintf("no replica gives subtree %d of the audit from round %d to %d", cursor[0], d.audit.From, d.audit.To)
		})
	}
}

// require waits until lacking has nothing to report.
func (r *run) require(check string, limit time.Duration, lacking func() string) {
	for end := r.Elapsed() + limit; !r.failed(); r.wait(pollEvery, func() bool { return false }) {
		what := lacking()
		if what == "" {
			return
		}
		if r.Elapsed() > end {
			r.failf(check, "after %v, %s", limit, what)
		}
	}
}

func (r *run) unready() string {
	for _, m := range r.machines {
		if m.lie == honest && !m.ready() {
			return m.Name + " is not ready"
		}
	}
	if len(r.gateway.cut) < len(r.Roster.Shards()) {
		return "a split has not happened"
	}
	if committee, _ := r.rounds.verifier.Committee(r.rounds.verifier.Epoch()); committee != r.Roster.Committee() {
		return "the new committee is not in office"
	}
	return r.unreadyChecker()
}

// lastErrands gives each shard a new spend, and has each replica prove old ones.
func (r *run) lastErrands() {
	g := r.gateway
	ids := slices.SortedFunc(maps.Keys(r.rounds.model.leaves), func(a, b proof.Hash) int { return slices.Compare(a[:], b[:]) })
	for _, span := range g.cut {
		owns := func(subtree uint8) bool { return span.First <= subtree && subtree <= span.Last }
		g.spend(g.fresh(owns))
		own := slices.DeleteFunc(slices.Clone(ids), func(id proof.Hash) bool { return !owns(id[0]) })
		for _, m := range r.replicas(span.Shard) {
			for range min(len(own), proofsEach) {
				g.errands = append(g.errands, &errand{id: oneOf(r.Rand(), own...), replica: m.Name, patient: true})
			}
		}
	}
	g.readers.complete = map[string]uint64{}
}

// unanswered also asks each replica for every round up to round. It passes over
// the spends of the shards that are excused, unless they were accepted answerLimit
// ago: a rate delays only admission.
func (r *run) unanswered(round uint64, excused func(shard uint16) bool) (what string) {
	g := r.gateway
	overdue := func(accepted time.Duration) bool { return r.Elapsed()-accepted > answerLimit }
	for _, m := range r.machines {
		if have := g.readers.complete[m.Name]; !m.certifies() && have < round {
			g.node.Env.Send(m.Name, &wire.RoundsRequest{From: have + 1, Count: wire.MaxRounds})
			what = fmt.Sprintf("%s does not serve round %d", m, have+1)
		}
		if owed := slices.Collect(maps.Values(m.life.owed)); len(owed) > 0 && (!excused(m.id.Shard) || overdue(slices.Min(owed))) {
			what = fmt.Sprintf("%s has not answered %d spends that it accepted", m, len(m.life.owed))
		}
	}
	waits := func(e *errand) bool { return !e.done && (e.spend == nil || !excused(g.cut.Owner(e.id[0]).Shard)) }
	if i := slices.IndexFunc(g.errands, waits); i >= 0 {
		return fmt.Sprintf("a client still waits for %v (a spend: %v) %s", g.errands[i].id, g.errands[i].spend != nil, g.errands[i].replica)
	}
	if slices.ContainsFunc(r.spends.open, func(a acceptance) bool { return !excused(a.shard) || overdue(r.spends.accepted[a]) }) {
		return fmt.Sprintf("%d accepted spends are neither certified nor expired", len(r.spends.open))
	}
	if what == "" {
		return r.unready()
	}
	return what
}
