package wire

import (
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

func init() {
	Register[MarkQuery]()
	Register[Holding]()
}

// MarkQuery is a seat's question to the replicas and learners of a shard that has a learner: do they hold its mark?
type MarkQuery struct {
	Serial uint64
	At     proof.Position
	Link   proof.Hash
}

// Holding answers a MarkQuery. It goes straight to the seat that asked, so the connection shows whose word it is.
type Holding struct {
	Serial uint64
	// Roster is the version that the sender obeys.
	Roster uint64
	// Mark says that its disk has the log up to the mark, and Tree that it has the tree at the newest round.
	Mark, Tree bool
	// First is the first index whose spends it could archive, or zero if it cannot tell.
	// Archived is the last whose spends it has read back from the archive.
	First, Archived uint64
}

// MaySend reports whether a node of the given role may send m.
func MaySend(sender roster.Role, m any) bool { return slices.Contains(specOf(m).senders, sender) }
