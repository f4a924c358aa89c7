package wire

import (
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// Warrant is a seat's word that a key in its process's memory signs for it in one generation. A seat whose
// own key is in a hardware module has one, for what it signs too often to ask the module: its notes of marks.
// Whoever steals that key is that seat's one fault, until the next generation. Wiping the seat's data begins one.
type Warrant struct {
	_         struct{} `cbor:",toarray"`
	Key       proof.PublicKey
	Signature proof.Signature // by the seat's key
}

// Statement is what the seat's key signs.
func (w *Warrant) Statement(network proof.Hash, generation uint64) []byte {
	return roster.Statement("warrant", network, w.Key, generation)
}

// Signer returns the key that signs for a seat in a generation, and whether the warrant is good. Without one, it is the seat's own.
func (w *Warrant) Signer(network proof.Hash, seat proof.PublicKey, generation uint64) (proof.PublicKey, bool) {
	if w == nil {
		return seat, true
	}
	return w.Key, seat.Verify(w.Statement(network, generation), w.Signature)
}
