package node

import (
	"crypto/ed25519"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

func TestOnlyHandoversGiveAnUnlistedCertifierASay(t *testing.T) {
	c := chaintest.New("seated", proof.EmptyRoots(), 0)
	second, _ := c.HandOver(chaintest.NewKeys("second")).Handover()
	third, _ := c.HandOver(chaintest.NewKeys("third")).Handover()
	for what, want := range map[string]struct {
		keys   string
		shown  []proof.Handover
		known  int
		counts bool
	}{
		"it sits":                  {"third", []proof.Handover{second, third}, 0, true},
		"a thief made its key":     {"thief", []proof.Handover{second, third}, 0, false},
		"it shows no handover":     {"third", nil, 0, false},
		"it is known to have left": {"second", []proof.Handover{second}, 2, false},
	} {
		peer := roster.NewNode(roster.Certifier, 0, 4)
		peer.Key = chaintest.NewKeys(want.keys)[4].Public().(ed25519.PublicKey)
		if got := seated(peer, want.shown, new(roster.Roster), c.Network, want.known); got != want.counts {
			t.Errorf("when %s, its word counts: %t", what, got)
		}
	}
}
