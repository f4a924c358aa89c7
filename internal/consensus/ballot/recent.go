package ballot

import "keelstone.example/keelstone/internal/cluster/wire"

func init() {
	wire.Register[AskRecent]()
	wire.Register[Recent]()
}

// Replicas that were replaced may run on behind a cut, with two liars and two seats that missed the new roster. A seat that
// has lost that roster would be their fifth, and all that they could show it is also true of a network with two dead seats.
// Only time tells the two apart. Three rules use it, where the Silence is fence.Silence:
//
//  1. A seat heeds the operator's ballots only once it has cast no commit vote in a replica's for the Silence.
//  2. A replica that has taken another's name, or may have joined its shard, keeps no record and no log until six seats know
//     of it, or five have for the Silence. Those five must all have spoken to it after four fifths of that time.
//     A split waits in the same way for most of its new replicas.
//  3. An Unsure seat that lacks a fifth intact peer heeds no replica until a candidate says, after the seat's
//     start, that a round got its commit votes within four fifths of the Silence.
//
// By the first two, no successor of those replicas can have certified a round, or accepted a spend, before the seat lost its data. This needs clocks
// that run at nearly one rate, though they need not agree. The journal's entry is bugs/given-up-replicas-certify-a-rival.md.

// AskRecent is a seat's question under the third rule. A candidate answers only if it can say so.
type AskRecent struct {
	Nonce uint64 // differs at each start, so that an old answer does not count
}

// Recent answers an AskRecent.
type Recent struct {
	Nonce  uint64
	Roster uint64 // the version of the sender's
}
