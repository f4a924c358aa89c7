package prove

import "testing"

func TestAFloodShortensOnlyTheQueueOfLookups(t *testing.T) {
	for _, flooded := range []bool{false, true} {
		p := &Prover{cfg: Config{Flooded: func() bool { return flooded }}}
		for priority := range p.reads {
			p.reads[priority].waiting = make([]read, 1000)
		}
		if forSpend, forLookup := p.read(forSpends, nil, nil), p.read(forLookups, nil, nil); !forSpend || forLookup == flooded {
			t.Errorf("flooded %v: a spend's read is taken: %v, a lookup's: %v", flooded, forSpend, forLookup)
		}
	}
}
