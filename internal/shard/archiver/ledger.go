package archiver

import (
	"time"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/store/leafstore"
)

// Ledger is what an Archiver needs of a ledger.Ledger: the applied rounds and their leaves.
type Ledger interface {
	Loaded() bool
	Born() bool
	Applied() chain.Round
	Round() uint64
	Placement() ledger.Placement
	View() ledger.View
	Store() *leafstore.Store
	Subscribe(f func(ledger.Applied))

	After(d time.Duration, f func())
	NoteDamage(err error) bool
}
