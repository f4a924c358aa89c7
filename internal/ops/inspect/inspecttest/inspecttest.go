// Package inspecttest makes a stopped replica's folder without running a network.
package inspecttest

import (
	"crypto/sha256"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/store/history"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// What the replica holds. Its committee changes in round Handover.
const (
	Leaves   = 3000
	Rounds   = 300
	Handover = 100
)

// Replica is aggregator-0-0 of a network of three replicas.
type Replica struct {
	*config.Folder
	Chain  *chaintest.Chain
	Source genesis.Generated
	t      testing.TB
}

// Check ends the test on an error.
func Check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// New makes the network's folders, and certifies its rounds. Store writes them.
func New(t testing.TB) *Replica {
	t.Helper()
	dir, keys := filepath.Join(t.TempDir(), "net"), chaintest.NewKeys("first")
	_, err := setup.Init(t.Context(), setup.Options{
		Dir: dir, BasePort: setup.DefaultBasePort, Shards: 1, Replicas: 3, Gateways: 1, Round: time.Second,
		Generated: proof.Generated{Leaves: Leaves}, Committee: new(keys.Committee()),
	})
	Check(t, err)
	f, err := config.Load(filepath.Join(dir, "aggregator-0-0"))
	Check(t, err)
	c := &chaintest.Chain{Network: f.Network, Keys: keys, Rounds: []chain.Round{{Block: f.Genesis}}}
	for len(c.Rounds) <= Rounds {
		if len(c.Rounds) == Handover {
			c.HandOver(chaintest.NewKeys("second"))
		}
		c.Idle()
	}
	return &Replica{f, c, genesis.Generated{Leaves: Leaves}, t}
}

// Store writes the rounds, and the leaves that scan gives.
func (r *Replica) Store(scan func(subtree uint8, visit func([]proof.Leaf) error) error) {
	r.t.Helper()
	data := disk.OS(r.Path(config.DataDir))
	files, err := disk.Sub(data, rounds.Dir)
	Check(r.t, err)
	rounds, err := history.Open(files, r.Genesis)
	Check(r.t, err)
	defer rounds.Close()
	Check(r.t, rounds.Append(r.Chain.Rounds[1:]...))
	files, err = disk.Sub(data, ledger.Dir)
	Check(r.t, err)
	store, err := leafstore.Open(files, leafstore.Options{BlockPages: 2})
	Check(r.t, err)
	defer store.Close()
	Check(r.t, store.FillFrom(0, 255, Rounds, scan))
}

// Digest covers the name and contents of everything under dir.
func Digest(t testing.TB, dir string) [32]byte {
	t.Helper()
	sum := sha256.New()
	Check(t, filepath.WalkDir(dir, func(name string, entry fs.DirEntry, err error) error {
		sum.Write([]byte(name))
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(name)
		sum.Write(data)
		return err
	}))
	return [32]byte(sum.Sum(nil))
}

// Flip inverts a bit of the byte at offset.
func Flip(t testing.TB, name string, offset int) {
	t.Helper()
	data, err := os.ReadFile(name)
	Check(t, err)
	data[offset] ^= 4
	Check(t, os.WriteFile(name, data, 0o600))
}
