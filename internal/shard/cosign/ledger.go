package cosign

import (
	"keelstone.example/keelstone/internal/shard/ledger"
)

// Ledger is what a Signer needs of a ledger.Ledger: entries that are parsed already, and the tree to look losers up in.
type Ledger interface {
	Loaded() bool
	Round() uint64
	View() ledger.View
	Tail() []*ledger.Entry
	Run(work func() error, done func(error))
}
