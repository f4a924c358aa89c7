package wire

import (
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

func init() {
	Register[Petition]()
	Register[Ruling]()
	Register[Counted]()
}

// Petition is how the operator sends a seat a request. It may be repeated, and each is answered with a Ruling.
// With no request it only asks for the seat's entry, and whether it has a vote.
type Petition struct {
	Request roster.Request
}

// Ruling is one seat's word on a Petition. It may be a lie: only a chain that counts shows what has happened.
type Ruling struct {
	Request proof.Hash // its ID
	// Refusal says why the seat does not back the request at its present entry. It is empty if it does.
	Refusal string `cbor:",omitempty"`
	// Unapproved says that the seat would back it, if its own operator approved.
	Unapproved bool `cbor:",omitempty"`
	// Chain is the seat's newest.
	Chain roster.Chain
}

// Counted tells every node at once that an entry counts. It has no roster, which a node that lacks it gets by gossip.
type Counted struct {
	Chain roster.Chain
}

// firstChainKind begins the kinds that belong to the chain of rosters.
const firstChainKind = 240

// AnyVersion reports whether a message is one that every release reads alike. Those of the chain of
// rosters are, so that seats which an upgrade has left on two protocols can still agree to call it off.
func AnyVersion(head []byte) bool { return len(head) >= 2 && head[1] >= firstChainKind }
