package sequencer

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

func TestAFalseRecordDoesNotStopTheNextSequencer(t *testing.T) {
	for name, lie := range map[string]func(r *Record, child chain.Block, c proof.Certificate){
		"certified": func(r *Record, child chain.Block, c proof.Certificate) {
			r.Certified = append(r.Certified, chain.Round{Block: child, Certificate: c})
		},
		"prepared": func(r *Record, child chain.Block, c proof.Certificate) {
			r.Prepared = &ballot.Prepared{Block: child, Ballot: proof.Ballot{Term: 1 << 30}, Votes: c.Votes}
		},
		"of a later epoch": func(r *Record, _ chain.Block, _ proof.Certificate) { r.Prepared.Block.Header.Epoch++ },
		"with made-up holders": func(r *Record, _ chain.Block, _ proof.Certificate) {
			r.Prepared.Endorsement.Holders = ballot.Holders{{"nobody", "gateway-0", "aggregator-9-0"}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNet(t, 1, 1, Config{})
			n.wantRounds(2, 5*time.Second)
			n.hook = drop[ballot.Commit] // so that the records are ahead of the locks
			untilSent[Written](n)
			last := n.latest()
			n.hook = func(p *simloop.Packet) {
				if m, ok := p.Clone().(*Found); ok && p.From.Name == "aggregator-0-0" {
					lie(&m.Record, last.Child(last.Header.Time+1, last.Cut, last.Roots, last.Header.Leaves, nil), last.Certificate)
					p.Message = m
				} else if ok {
					p.Delay = 20 * ms
				}
			}
			n.elect()
			n.wantRounds(2, 5*time.Second)
		})
	}
}
