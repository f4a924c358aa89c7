package shard

import (
	"slices"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// Without them, nobody can give a spend its outcome if the shard dies.
func TestABusyLeaderSendsEvidenceForEverySpendThatItAccepts(t *testing.T) {
	const spends = 20_000
	n := newNetwork(t, 1)
	toGateways, toSeats, receipts := map[proof.Hash]int{}, map[proof.Hash]int{}, 0
	n.Hook = func(p *simloop.Packet) {
		switch m := p.Message.(type) {
		case *wire.Receipts:
			receipts += len(m.Data) / proof.HashSize
		case *wire.Absences:
			for id := range wire.Branches(m.Data) {
				if strings.HasPrefix(p.To.Name, "gateway") {
					toGateways[id]++
				} else {
					toSeats[id]++
				}
			}
		}
	}
	for wave := range slices.Chunk(n.fresh(spends), wire.MaxEntrySpends) {
		n.await("they are accepted", n.submit(wave...), accepted)
		for _, spend := range wave {
			if id := spend.StateID(); toGateways[id] != 1 || toSeats[id] != 3 {
				t.Fatalf("a spend is accepted with %d absence proofs at gateways, and %d at seats", toGateways[id], toSeats[id])
			}
		}
	}
	if len(toGateways) != spends || len(toSeats) != spends || receipts != proof.CommitteeSize*spends {
		t.Fatalf("gateways got the absence proofs of %d states, and seats of %d, with %d receipts", len(toGateways), len(toSeats), receipts)
	}
}
