package sequencer

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

func TestAFalseRecordDoesNotStopTheNextSequencer(t *testing.T) {
	for name, lie := range map[string]func(child chain.Block, c proof.Certificate) []byte{
		"nonsense": func(chain.Block, proof.Certificate) []byte { return []byte("nonsense") },
		"certified": func(child chain.Block, c proof.Certificate) []byte {
			return record{Certified: &chain.Round{Block: child, Certificate: c}}.encode()
		},
		"prepared": func(child chain.Block, c proof.Certificate) []byte {
			return record{Prepared: &ballot.Prepared{Block: child, Ballot: proof.Ballot{Term: 1 << 30}, Votes: c.Votes}}.encode()
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNet(t, 1, 1, Config{})
			n.wantRounds(2, 5*time.Second)
			n.Run(100 * ms)
			last := n.latest()
			n.records = append(n.records, lie(last.Child(last.Header.Time+1, last.Cut, last.Roots, last.Header.Leaves, nil), last.Certificate))
			n.elect()
			n.wantRounds(2, 5*time.Second)
		})
	}
}
