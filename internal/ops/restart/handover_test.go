package restart

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
)

// A liar has told of the handover, and every replica that had its round is lost.
func TestAHandoversRoundThatNoNodeHasComesFromTheStores(t *testing.T) {
	r := newRig(t)
	var keys chaintest.Keys
	for _, c := range r.Roster.Certifiers() {
		keys[c.Index] = r.Keys[c.Name]
	}
	next := r.Roster.Committee()
	block := r.Genesis.Child(r.Genesis.Header.Time+1, r.Genesis.Cut, r.Genesis.Roots, 0, &next)
	round := chain.Round{Block: block, Certificate: keys.Sign(block.Header).Certificate, Next: &next}
	handover, _ := round.Handover()

	cfg := r.config()
	cfg.Stored = func(uint64) []chain.Round { return []chain.Round{round} }
	var outlook *Outlook
	err := r.await(func(env loop.Env) (loop.Handler, error) {
		l := StartLook(env, cfg, []uint16{0}, func(o *Outlook) { outlook = o }).(*looker)
		return l, l.survey.judge.Adopt(append(l.survey.judge.Handovers(), handover))
	}, func() bool { return outlook != nil })
	if err != nil || outlook.Latest.Header != round.Header {
		t.Fatalf("the look ends with %v", err)
	}
}
