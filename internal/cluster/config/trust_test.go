package config_test

import (
	"crypto/ed25519"
	"math"
	"os"
	"path/filepath"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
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
		signed, err := r.Sign(operator.Network.ID, ed25519.PrivateKey(key))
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

func TestAnEarlierTrustDoesNotComeBack(t *testing.T) {
	f, _ := newCertifier(t)
	first := f.Trust.Next(config.PublicKey(config.NewKey()))
	f, err := f.UnderTrust(first.Next(config.PublicKey(config.NewKey())))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := f.UnderTrust(first); err == nil {
		t.Error("the folder obeys a key that it knows to be replaced")
	}
}

// The new key is no secret, so a thief can list it before every node has been given it.
func TestAThiefCannotGiveTheNewKeyAnotherRole(t *testing.T) {
	f, oldKey := newCertifier(t)
	newKey := config.PublicKey(config.NewKey())
	forged := f.Roster.Next()
	forged.Rekey("aggregator-0-0", newKey[:])
	signed, err := forged.Sign(f.Network.ID, oldKey)
	if err == nil {
		err = os.WriteFile(f.Path(config.RosterFile), signed, 0o644)
	}
	if err == nil {
		f, err = f.UnderTrust(f.Trust.Next(newKey))
	}
	if err != nil {
		t.Fatal(err)
	}
	if n, _ := f.Roster.ByKey(newKey[:]); n.Role != roster.Operator {
		t.Errorf("the new key is taken for %s", n.Name)
	}
}

func newCertifier(t *testing.T) (f *config.Folder, operatorKey ed25519.PrivateKey) {
	root := t.TempDir()
	operator, err := setup.Init(t.Context(), setup.Options{Dir: root, Shards: 1, Round: setup.MinRound})
	if err == nil {
		operatorKey, err = operator.Key()
	}
	if err == nil {
		f, err = config.Load(filepath.Join(root, "certifier-0"))
	}
	if err != nil {
		t.Fatal(err)
	}
	return f, operatorKey
}
