package shard

import (
	"math"
	"testing"

	"keelstone.example/keelstone/internal/cluster/passes"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
)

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
	m := wire.Inquiry{States: make([]passes.Key, 2*wire.MaxEntrySpends)}
	if known := len(m.Answer(func(passes.Key) bool { return true }).Places); known != wire.MaxEntrySpends {
		t.Fatalf("%d states were looked up", known)
	}
}
