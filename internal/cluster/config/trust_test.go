package config_test

import (
	"math"
	"os"
	"path/filepath"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/ops/setup"
)

// A read-only folder has two rosters: the one that it came with, and the one that its node stored.
func TestARosterOfTheNewKeyOutranksAnyOfTheOld(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	root := t.TempDir()
	operator, err := setup.Init(t.Context(), setup.Options{Dir: root, Shards: 1, Round: setup.MinRound})
	check(err)
	oldKey, err := operator.Key()
	check(err)
	dir, newKey := filepath.Join(root, "certifier-0"), config.NewKey()
	check(os.Mkdir(filepath.Join(dir, config.DataDir, config.SpareDir), 0o700))
	write := func(path string, version uint64, key []byte) {
		r := operator.Roster.Next()
		r.Version = version
		signed, err := r.Sign(operator.Network.ID, key)
		check(err)
		check(os.WriteFile(path, signed, 0o644))
	}
	want := func(version uint64, superseded bool) *config.Folder {
		t.Helper()
		f, err := config.Load(dir)
		check(err)
		if f.Roster.Version != version || f.Superseded != superseded {
			t.Fatalf("it has version %d, and Superseded is %v", f.Roster.Version, f.Superseded)
		}
		return f
	}
	given, stored := filepath.Join(dir, config.RosterFile), config.PathIn(dir, config.RosterFile)
	write(stored, math.MaxUint64, oldKey)
	want(math.MaxUint64, false)
	check(config.WriteJSON(filepath.Join(dir, config.TrustFile), operator.Trust.Next(config.PublicKey(newKey))))
	want(math.MaxUint64, true)
	write(given, 2, newKey)
	want(2, false)
	write(given, math.MaxUint64, oldKey)
	write(stored, 3, newKey)
	f := want(3, false)

	// A thief's rotation, or an older one, does not name the key that is in force.
	if _, err := f.UnderTrust(operator.Trust.Next(config.PublicKey(config.NewKey()))); err == nil {
		t.Error("the folder took a trust that knows nothing of its roster")
	}
}
