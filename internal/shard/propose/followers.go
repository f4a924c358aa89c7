package propose

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/shard/cosign"
)

// maxQuestions is room for every step of the slices that can be unsealed at once.
const maxQuestions = 256 * (wire.MaxAhead + 1)

// question is one that the followers were asked about a step. It outlives its
// slice, since a signature that misses its round shows how early the next must be asked for.
type question struct {
	*cosign.Question
	step  wire.StepID
	asked time.Duration
}

func (p *Proposer) askFollowers(step wire.StepID, passage attest.Passage) *cosign.Question {
	q := cosign.Ask(p.env, step, passage, p.cfg.Calendar.sequencer)
	if !q.Settled() {
		p.questions = append(p.questions[max(len(p.questions)+1-maxQuestions, 0):], question{q, step, p.env.Elapsed()})
	}
	return q
}

// takeCosignature takes a follower's answer about a step. The offer is made again
// with it, as the sequencer may not have heard from the follower.
func (p *Proposer) takeCosignature(from roster.Node, m *cosign.Answer) {
	i := slices.IndexFunc(p.questions, func(q question) bool { return q.step == m.StepID })
	if i < 0 || !p.questions[i].Take(from, m) {
		return
	}
	p.flow.NoteCosigned(p.questions[i].asked, p.env.Elapsed())
	if s := p.find(m.StepID); s != nil && s.steps[m.Step].attested() {
		s.offerStep(s.steps[m.Step])
	}
}

// followersAreAway reports whether none of them is in the sequencer's site.
func (p *Proposer) followersAreAway() bool {
	nodes := p.env.Roster()
	return !slices.ContainsFunc(nodes.Replicas(p.ledger.Span().Shard), func(n roster.Node) bool {
		return n.Name != p.env.Name && nodes.SameSite(n.Name, p.cfg.Calendar.sequencer)
	})
}
