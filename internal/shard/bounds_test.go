package shard

import (
	"math"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/passes"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/proof"
)

func TestRetriesThatWaitToBeScreenedAreBoundedInNumber(t *testing.T) {
	n := newNetworkOf(t, simloop.Options{Shards: 1, Replicas: 1})
	n.Hook = func(p *simloop.Packet) { _, p.Drop = p.Message.(*ballot.Prepare) }
	spend := n.fresh(1)
	n.await("it is accepted", n.submit(spend...), accepted)
	n.slowJobs[n.leader(0)].each = time.Minute
	spend[0][proof.SpendSize-1] ^= 1 // they need not even be signed
	flood := n.submit(slices.Repeat(spend, flow.MaxArrivals*5/4)...)
	n.Run(50 * time.Millisecond)
	if waiting := len(flood) - count(flood, wire.Refused); waiting > flow.MaxArrivals+wire.MaxEntrySpends {
		t.Fatalf("%d wait", waiting)
	}
}

func TestAGatewayCannotInventAFlood(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(1, 5)
	var share uint16
	n.Hook = func(p *simloop.Packet) {
		switch m := p.Message.(type) {
		case *wire.Submit:
			m.Withheld = math.MaxUint32
		case *wire.Flooded:
			share = max(share, m.Share)
		}
	}
	n.gateway.Env.Send(n.leader(0), &wire.Submit{Withheld: math.MaxUint32})
	n.certify(1, 5)
	if share > 0 {
		t.Fatalf("every gateway is told to refuse %d of %d spends", share, wire.WholeShare)
	}
}

func TestAnInquiryIsAnsweredOnlyAsFarAsItsBound(t *testing.T) {
	m := wire.Inquiry{States: make([]passes.Question, 2*wire.MaxEntrySpends)}
	if known := len(m.Answer(func(passes.Question) bool { return true }).Places); known != wire.MaxEntrySpends {
		t.Fatalf("%d states were looked up", known)
	}
}
