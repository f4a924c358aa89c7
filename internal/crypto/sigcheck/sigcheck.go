// Package sigcheck checks the owner signatures of many spends at once.
//
// Its verdict on every spend is that of (*proof.Spend).Verify: Ed25519 under
// ZIP-215, with owner keys of small order refused. A verdict never depends on
// the other spends of the batch, so a leader and a certifier that group the same
// spends differently still agree.
//
// Processors with AVX-512 IFMA use package ifma, and all others curve25519-voi.
// GODEBUG=cpu.avx512f=off, or building with the purego tag, selects the latter.
package sigcheck

import "keelstone.example/keelstone/proof"

// Batch is the number of spends a call that callers should aim for. Any number
// is correct; larger batches are only slightly cheaper for each spend.
const Batch = 1024

// A checker sets ok[i] to whether the signature of spend i, whose state ID is
// ids[i], is valid.
type checker func(network proof.Hash, spends []byte, ids []proof.Hash, ok []bool)

var check checker = checkWithLibrary

// Vectorised reports whether Spends uses AVX-512 IFMA. Without it, a spend takes
// several times as long.
var Vectorised bool

// Spends checks the spends packed in spends, each proof.SpendSize bytes. It sets
// ids[i] to the state ID of spend i and ok[i] to whether it is valid on network.
// It panics unless spends is a whole number of spends and ids and ok have room
// for them all. It uses one goroutine and may be called concurrently.
func Spends(network proof.Hash, spends []byte, ids []proof.Hash, ok []bool) {
	n := len(spends) / proof.SpendSize
	if len(spends)%proof.SpendSize != 0 || len(ids) < n || len(ok) < n {
		panic("sigcheck: pass whole spends, and one ID and one verdict for each")
	}
	for i := range n {
		ids[i] = spendAt(spends, i).StateID()
	}
	check(network, spends, ids[:n], ok[:n])
	for i := range n {
		ok[i] = ok[i] && spendAt(spends, i).CheckFormat() == nil
	}
}

func spendAt(spends []byte, i int) *proof.Spend {
	return (*proof.Spend)(spends[i*proof.SpendSize:])
}
