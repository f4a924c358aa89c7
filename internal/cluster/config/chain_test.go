package config_test

import (
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/ops/setup"
)

// chained is a new network's folders, and a cast with their keys.
type chained struct {
	*testing.T
	simloop.Cast
	root string
}

func newChained(t *testing.T) *chained {
	c := &chained{T: t, root: t.TempDir()}
	operator, err := setup.Init(t.Context(), setup.Options{Dir: c.root, Shards: 1, Round: setup.MinRound})
	c.check(err)
	c.Cast = simloop.Cast{Network: operator.Network, Roster: operator.Roster, Keys: map[string]ed25519.PrivateKey{}}
	for _, n := range operator.Roster.Nodes {
		c.Keys[n.Name], err = c.load(n.Name).Key()
		c.check(err)
	}
	return c
}

func (c *chained) check(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *chained) load(name string) *config.Folder {
	c.Helper()
	f, err := config.Load(filepath.Join(c.root, name))
	c.check(err)
	return f
}

func (c *chained) give(name string, v *roster.View) {
	c.Helper()
	f := c.load(name)
	v, err := f.Follow(&v.Chain)
	c.check(err)
	c.check(f.Store(v))
}

func TestOnlyACertifierTakesAnEntryThatDoesNotCount(t *testing.T) {
	c := newChained(t)
	chosen := c.Decree(nil, c.Roster)
	chosen.Installed = nil
	c.give("certifier-0", chosen)
	for _, name := range []string{"aggregator-0-0", "gateway-0", "operator"} {
		if _, err := c.load(name).Follow(&chosen.Chain); !errors.Is(err, config.ErrUncounted) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestARosterFileDoesNotOverruleAnEntry(t *testing.T) {
	c := newChained(t)
	c.give("gateway-0", c.Decree(nil, c.Roster))
	signed, err := c.Roster.Next().Sign(c.Network.ID, c.Keys["operator"])
	c.check(err)
	c.check(os.WriteFile(c.load("gateway-0").Path(config.RosterFile), signed, 0o644))
	if f := c.load("gateway-0"); f.Roster.Version != c.Roster.Version || f.View.Height() != 1 {
		t.Fatalf("it has version %d, at entry %d", f.Roster.Version, f.View.Height())
	}
}

func TestACertifiersEntryDoesNotGoBackWhileItHasItsData(t *testing.T) {
	c := newChained(t)
	first := c.Decree(nil, c.Roster)
	c.give("certifier-0", first)
	path := c.load("certifier-0").Path(config.ChainFile)
	old, err := os.ReadFile(path)
	c.check(err)
	c.give("certifier-0", c.Decree(first, c.Roster.Next()))
	for _, contents := range [][]byte{old, old[:len(old)/2]} {
		c.check(os.WriteFile(path, contents, 0o644))
		if height := c.load("certifier-0").View.Height(); height != 2 {
			t.Fatalf("it is back at entry %d", height)
		}
	}
	c.check(os.RemoveAll(c.load("certifier-0").Path(config.DataDir)))
	if _, err := config.Load(filepath.Dir(path)); err == nil {
		t.Fatal("with only a damaged copy, it starts as if it had none")
	}
}

func TestANodeObeysItsTrustOnlyUntilTheChainHasPassedIt(t *testing.T) {
	c := newChained(t)
	v, second, third := c.Decree(nil, c.Roster), config.NewKey(), config.NewKey()
	c.give("gateway-0", v)
	want := func(key ed25519.PrivateKey, superseded bool) {
		t.Helper()
		public := config.PublicKey(key)
		if f := c.load("gateway-0"); !f.Roster.Lists(roster.OperatorName, public[:]) || f.OperatorKey != public || f.Superseded != superseded {
			t.Fatalf("at entry %d it obeys %s, and Superseded is %v", f.View.Height(), f.OperatorKey, f.Superseded)
		}
	}
	f := c.load("gateway-0")
	c.check(config.WriteJSON(f.Path(config.TrustFile), f.Trust.Next(config.PublicKey(second))))
	want(second, true)
	for _, key := range []ed25519.PrivateKey{second, third} {
		rotated, err := v.Next(c.Network.ID, roster.NewRotation(c.Network.ID, v.Entry().Operator, key))
		c.check(err)
		c.give("gateway-0", c.Choose(v, rotated))
		want(key, false)
		c.Keys[roster.OperatorName] = key
		v = c.Decree(rotated, rotated.Roster.Next())
		c.give("gateway-0", v)
		want(key, false)
	}
}
