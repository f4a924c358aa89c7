package propose

import (
	"time"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/proof"
)

// Ledger is the speculative side of a ledger.Ledger: the log past the certified round, and
// the overlays that are built from it. It has no view, and so can make no proof.
type Ledger interface {
	Loaded() bool
	Born() bool
	Applied() chain.Round
	Round() uint64
	Span() ledger.Span

	Tail() []*ledger.Entry
	End() uint64
	Between(after, upTo uint64) []*ledger.Entry
	Propose(e *ledger.Entry, marked func()) bool
	Proposed() []*ledger.Entry
	ProposedEnd() uint64

	Overlays() []*ledger.Overlay
	Top() proof.Position
	TopRoots() (roots []proof.Hash)
	SpendsDigest(o *ledger.Overlay, after uint64) proof.Hash
	OverlayRoom() int
	Build(cut proof.Position, w ledger.Witness)
	Extend(cut proof.Position)
	KeepOverlays(n int)

	After(d time.Duration, f func())
}
