package wire

import "keelstone.example/keelstone/proof"

func init() {
	Register[Expect]()
	Register[Forwarded]()
}

// These let one copy of an Ahead or a SlicePart serve two seats of a far site. One gets the message, with an Onward,
// and sends the other its Data. The other gets the rest from the leader, with the hash of that Data, and so trusts no seat.

// MaxForwarded bounds the Data that goes that way.
const MaxForwarded = 4 << 20

// Onward asks a seat to forward a message's Data to a node in its site.
type Onward struct {
	To     string
	Digest proof.Hash // the SHA-256 of the Data
}

// Expect is one of those messages without its Data, which a node in the receiver's site will forward.
type Expect struct {
	From   string
	Digest proof.Hash
	Ahead  *Ahead     `cbor:",omitempty"`
	Part   *SlicePart `cbor:",omitempty"`
}

// Forwarded is the Data that an Expect announces.
type Forwarded struct {
	Digest proof.Hash
	Bulk
}
