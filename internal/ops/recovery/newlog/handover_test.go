package newlog

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/sys/disk"
)

// Seats that hear of a handover drop their locks on its round, so it could never be certified again.
func TestTheOperatorStoresAHandoverBeforeItAnnouncesIt(t *testing.T) {
	r := newRig(t)
	newcomer := r.Node(roster.CertifierName(6))
	newcomer.Crash()
	newcomer.Key, newcomer.Disk = r.Rekey(newcomer.Name), disk.NewMem()
	newcomer.Restart()
	announced := false
	r.Hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*wire.Certified); ok && m.Round.Next != nil && !announced {
			announced = true
			if j, err := openJournal(r.operator.Disk); err != nil || j.newest() < m.Round.Header.Round {
				t.Errorf("the round is not stored: %v", err)
			}
		}
	}
	if err := r.enact(r.plan()); err != nil || !announced {
		t.Fatalf("no handover: %v", err)
	}
}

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
