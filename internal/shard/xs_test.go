package shard

import (
	"bytes"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/sigcheck"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/proof"
)

// spendsIn returns the spends of a leader's message, if it has any, and where their xs are.
func spendsIn(m any) (spendbatch.Batch, *[]byte) {
	if m, is := m.(*wire.Ahead); is {
		return m.Data, &m.Xs
	}
	return nil, nil
}

func TestOnlySeatsInTheLeadersSiteGetTheXsOfWhatItLogged(t *testing.T) {
	if sigcheck.Instructions == "portable" {
		t.Skip("this processor's check finds no xs")
	}
	n := newNetwork(t, 1)
	n.certify(1, 1)
	far := []string{roster.CertifierName(3)}
	for i, node := range n.Roster.Nodes {
		if slices.Contains(far, node.Name) {
			n.Roster.Nodes[i].Site = "far"
		}
	}
	sentTo := map[string]bool{}
	n.Hook = func(p *simloop.Packet) {
		spends, xs := spendsIn(p.Message)
		if spends == nil {
			return
		}
		var want []byte
		if count, _ := spends.Count(); !slices.Contains(far, p.To.Name) {
			want = sigcheck.SpendsFindingXs(n.Network.ID, spends, make([]proof.Hash, count), make([]bool, count))
		}
		if sentTo[p.To.Name] = true; !bytes.Equal(*xs, want) {
			t.Errorf("%s got %d bytes of xs, which are not the %d wanted", p.To.Name, len(*xs), len(want))
		}
	}
	spends := n.fresh(300)
	spends[0][proof.SpendPayloadOffset]++ // so that the entry's slots are not the batch's
	n.expect(wire.Bound, n.submit(spends...)[1:])
	if len(sentTo) != roster.Seats {
		t.Errorf("the spends went to %v", sentTo)
	}
}

func TestFalseXsStopNoSpend(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(1, 1)
	terms := n.terms()
	n.Hook = func(p *simloop.Packet) {
		if spends, _ := spendsIn(p.Message); spends != nil {
			p.Message = p.Clone()
			_, xs := spendsIn(p.Message)
			*xs = spends[:n.Rand().IntN(len(spends))]
		}
	}
	n.certify(2, 30)
	if n.terms() != terms {
		t.Error("the leader was deposed")
	}
}
