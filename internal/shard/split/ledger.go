package split

import (
	"time"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/proof"
)

// Ledger is what a Splitter needs of a ledger.Ledger: which ranges the store holds, and how far they are durable.
type Ledger interface {
	Loaded() bool
	Born() bool
	Applied() chain.Round
	Round() uint64
	Span() ledger.Span
	Placement() ledger.Placement
	RootsOf(round chain.Round, subtree uint8) *proof.Roots
	Room() int

	Store() *leafstore.Store
	Durable() chain.Round
	Missing(span ledger.Span) (subtrees []uint8)
	CheckLeaves(subtree uint8, round uint64, root proof.Hash) (leaves int, err error)
	FlushAll()
	DropRange(span ledger.Span)

	Run(work func() error, done func(error))
	After(d time.Duration, f func())
	Fail(err error)
	FailLoading(err error)
}
