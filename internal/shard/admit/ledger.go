package admit

import (
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/proof"
)

// Ledger is what an Admitter needs of a ledger.Ledger: the certified tree to look states up in,
// and the log past it to append to. It builds no overlay.
type Ledger interface {
	Loaded() bool
	Born() bool
	Standing() ledger.Standing
	Lag() int
	Round() uint64
	Span() ledger.Span
	View() ledger.View

	Tail() []*ledger.Entry
	End() uint64
	Between(after, upTo uint64) []*ledger.Entry
	Top() proof.Position
	Decided(e *ledger.Entry) bool
	RoundsUsed(sealed, cut uint64) int
	Weigh(entries []*ledger.Entry) (weight int)
	Room() int

	Propose(e *ledger.Entry, marked func()) bool
	Proposed() []*ledger.Entry

	Run(work func() error, done func(error))
}
