package sim

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/proof"
)

// The grant is of the very term that the seat has noted marks of, and shows none.
func TestAnAgentExcusesNoMarkThatWasNotedBeforeItWasAsked(t *testing.T) {
	t.Parallel()
	const seed = 1
	p := newPlan(seed)
	p.agents = true
	p.planSound(5*time.Second, func(r *run) {
		m := r.certifiers()[0]
		r.once(func() bool { return m.conduct.marks[0].Index > 0 }, func() {
			grant := &fence.Granted{Claim: fence.Claim{Term: m.conduct.marks[0].Term}}
			watchedAgent{m.Env.Agent, m.life, m.Env}.Sign(loop.Vote, func([]proof.Signature) { r.checkConduct(m, "", grant) }, []byte("grant"))
		})
	})
	if result := play(seed, p, nil, false); result.Check != "mark-forgotten" {
		t.Fatalf("the run ends with %q: %s", result.Check, result.Detail)
	}
}
