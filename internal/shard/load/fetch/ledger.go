package fetch

import (
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/proof"
)

// Ledger is what a Fetcher needs of a ledger.Ledger: its store, and jobs that end with it.
type Ledger interface {
	Loaded() bool
	Retired() bool
	Newest() proof.Header
	Store() *leafstore.Store
	Run(work func() error, done func(error))
}
