package check

import (
	"crypto"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

// signedInShardZero finds a state of the key's in the lower half of the tree, and spends it.
func (r *rig) signedInShardZero(key crypto.Signer, lastRound uint64) proof.SignedSpend {
	for i := 0; ; i++ {
		s := chaintest.Sign(r.Network.ID, key, chaintest.Hash("source", i), chaintest.Hash("payload"), lastRound)
		if s.StateID()[0] < 128 {
			return s
		}
	}
}

// roundTwoWith delivers a slice of round 2 whose one entry has s between first-version spends.
func (r *rig) roundTwoWith(s proof.SignedSpend) slice {
	r.settle(r.slice(0, r.entry(0, 1, 20)))
	data := append(s.Append(r.entry(0, 2, 3).Data), r.entry(0, 3, 3).Data...)
	delivered := r.deliver(r.slice(0, &wire.Ahead{Index: 2, Bulk: wire.Bulk{Data: data}}))
	r.Run(time.Second)
	r.query(delivered)
	return delivered
}

func TestASpendIsAttestedUpToItsLastRoundAndNoLater(t *testing.T) {
	for _, key := range []crypto.Signer{chaintest.Key("phone"), chaintest.P256Key("phone")} {
		for _, lastRound := range []uint64{0, 2, 3} {
			r := newRig(t, Config{})
			r.wantAttested(r.roundTwoWith(r.signedInShardZero(key, lastRound)))
		}
		r := newRig(t, Config{})
		r.wantUnattested(r.roundTwoWith(r.signedInShardZero(key, 1)))
	}
}

func TestALeaderCannotChangeWhatASecondVersionSpendSigned(t *testing.T) {
	for name, change := range map[string]func(*proof.SignedSpend){
		"a later last round": func(s *proof.SignedSpend) { s.LastRound++ },
		"no last round":      func(s *proof.SignedSpend) { s.LastRound = 0 },
		"another payload":    func(s *proof.SignedSpend) { s.Payload[0]++ },
	} {
		t.Run(name, func(t *testing.T) {
			for _, key := range []crypto.Signer{chaintest.Key("phone"), chaintest.P256Key("phone")} {
				r := newRig(t, Config{})
				s := r.signedInShardZero(key, 2)
				change(&s)
				r.wantUnattested(r.roundTwoWith(s))
			}
		})
	}
}
