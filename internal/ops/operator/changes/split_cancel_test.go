package changes

import (
	"testing"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/ops/operator"
)

func TestACallingOffIsFinalOnlyOnceTheRecordNamesIt(t *testing.T) {
	const stays = "aggregator-0-0"
	r := &roster.Roster{Version: 3, Nodes: roster.Members(2, 3, 1), Cancelled: []uint16{1}}
	// finalAt surveys one round after another, with the answers of three seats changed.
	finalAt := func(change func(*certifier.Knowledge)) uint64 {
		final := cancellationIsFinal()
		for round := uint64(1); round < 30; round++ {
			s := &operator.Survey{Current: map[string]bool{stays: true}}
			s.Latest.Header.Round = round
			var all locks
			for seat := range all {
				s.Running, s.Current[roster.CertifierName(seat)] = append(s.Running, roster.CertifierName(seat)), true
				says := &ballot.Endorsement{By: stays, Holders: ballot.Holders{{stays}}, CancelEdition: r.CancelEdition()}
				all[seat] = &certifier.Knowledge{Open: &ballot.Open{Owner: stays}, Lock: &ballot.Prepared{Block: s.Latest, Endorsement: says}}
				if seat < 3 {
					change(all[seat])
				}
			}
			if final(r, s, all) {
				return round
			}
		}
		return 0
	}
	if round := finalAt(func(*certifier.Knowledge) {}); round != 9 {
		t.Errorf("it is final at round %d, and not once the record and then the rounds in flight are certified", round)
	}
	for name, change := range map[string]func(*certifier.Knowledge){
		"the record names another roster": func(k *certifier.Knowledge) { k.Lock.Endorsement.CancelEdition.Version-- },
		"no ballot certifies its lock":    func(k *certifier.Knowledge) { k.Lock.Ballot.Term = k.Lock.Block.Header.Round },
	} {
		if round := finalAt(change); round != 0 {
			t.Errorf("it is final at round %d, though %s", round, name)
		}
	}
}
