package propose

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/proof"
)

// sliceTo returns a slice of a round with a step to each of some indexes, of which the first few have landed.
func sliceTo(round, parent uint64, landed int, ends ...uint64) *slice {
	s := &slice{id: wire.StepID{Round: round}, parent: proof.Position{Index: parent}}
	for _, end := range ends {
		s.steps = append(s.steps, &step{offer: wire.Offer{Cut: proof.Position{Index: end}}})
	}
	if landed > 0 {
		s.best = s.steps[landed-1]
	}
	return s
}

func TestAnEntryIsWitnessedOnlyIfItsStepAndAllBelowItAreAttested(t *testing.T) {
	for name, c := range map[string]struct {
		slices   []*slice
		deadline uint64
		upTo     uint64
	}{
		"no slice":                       {nil, 9, 10},
		"one step of two":                {[]*slice{sliceTo(5, 10, 1, 12, 14)}, 9, 12},
		"two whole slices":               {[]*slice{sliceTo(5, 10, 2, 12, 14), sliceTo(6, 14, 1, 16)}, 9, 16},
		"a step below is not attested":   {[]*slice{sliceTo(5, 10, 1, 12, 14), sliceTo(6, 14, 1, 16)}, 9, 12},
		"the upper round passes it over": {[]*slice{sliceTo(5, 10, 2, 12, 14), sliceTo(6, 14, 1, 16)}, 5, 14},
	} {
		calendar := &Calendar{agenda: &wire.Agenda{Certified: 4, Cuts: []proof.Position{{Index: 10}}}}
		p := &Proposer{cfg: Config{Calendar: calendar}, slices: c.slices}
		for index := uint64(9); index < 18; index++ {
			e := &ledger.Entry{At: proof.Position{Index: index}, Deadline: c.deadline, Leaves: make([]proof.Leaf, 1)}
			if got := p.Witnessed(e); got != (index <= c.upTo) {
				t.Errorf("%s: entry %d is witnessed: %v", name, index, got)
			}
		}
	}
}
