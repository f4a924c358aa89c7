package wire

import "keelstone.example/keelstone/proof"

func init() { Register[SeatRelay]() }

// SeatRelay carries a message of package tenure from one certifier to another, by way of a candidate.
// The sender's signature stands in for the handshake of the link that they lack.
type SeatRelay struct {
	From, To  string
	Head      []byte
	Signature proof.Signature
}
