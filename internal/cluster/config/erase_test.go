package config_test

import (
	"crypto/ed25519"
	"path/filepath"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

func TestAKeyIsErasedOnlyOnceALaterCommitteeHasCertified(t *testing.T) {
	c := chaintest.New("erase", proof.EmptyRoots(), 0)
	leaves, stays := chaintest.NewKeys("second"), chaintest.NewKeys("third")
	stays[1] = leaves[1]
	second, _ := c.HandOver(leaves).Handover()
	third, _ := c.HandOver(stays).Handover()
	committees := proof.NewVerifier(c.Network)
	if err := committees.Learn(second, third); err != nil {
		t.Fatal(err)
	}
	for when, want := range map[string]struct {
		key     ed25519.PrivateKey
		working uint32
		erased  bool
	}{
		"its successors have certified":    {leaves[0], 2, true},
		"its successors have yet to":       {leaves[0], 1, false},
		"it sits in the new committee too": {leaves[1], 2, false},
		"it is a newcomer that never sat":  {config.NewKey(), 2, false},
	} {
		dir := t.TempDir()
		path := filepath.Join(dir, config.KeyFile)
		if err := config.WriteKey(path, want.key); err != nil {
			t.Fatal(err)
		}
		erased, err := config.EraseRetiredKey(dir, committees, want.working)
		if err != nil || erased != want.erased || config.Exists(path) == want.erased {
			t.Errorf("when %s, it is erased: %t (%v)", when, erased, err)
		}
	}
}
