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
	var toGateways, toSeats, receipts int
	n.Hook = func(p *simloop.Packet) {
		switch m := p.Message.(type) {
		case *wire.Receipts:
			receipts += len(m.Data) / proof.HashSize
		case *wire.Absences:
			for range wire.Branches(m.Data) {
				if strings.HasPrefix(p.To.Name, "gateway") {
					toGateways++
				} else {
					toSeats++
				}
			}
		}
	}
	for wave := range slices.Chunk(n.fresh(spends), wire.MaxEntrySpends) {
		n.await("they are accepted", n.submit(wave...), accepted)
	}
	if toGateways != spends || toSeats != 3*spends || receipts != proof.CommitteeSize*spends {
		t.Fatalf("gateways got %d absence proofs, and seats %d, with %d receipts", toGateways, toSeats, receipts)
	}
}
