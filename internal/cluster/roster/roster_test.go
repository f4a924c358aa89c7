package roster_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"reflect"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/proof"
)

// changed is a roster after a move and a split, with what it takes to open it.
func changed(tb testing.TB) (c simloop.Cast, operator ed25519.PublicKey, signed []byte) {
	c = simloop.NewCast(1, simloop.Options{})
	c.Rekey("aggregator-0-1")
	c.Split(0, 128)
	key := c.Keys[roster.OperatorName]
	signed, err := c.Roster.Sign(c.Network.ID, key)
	if err != nil {
		tb.Fatal(err)
	}
	return c, key.Public().(ed25519.PublicKey), signed
}

func TestSignatureBindsContentNetworkAndOperator(t *testing.T) {
	c, operator, signed := changed(t)
	if r, err := roster.Open(signed, c.Network.ID, operator); err != nil || !reflect.DeepEqual(r.Next(), c.Roster.Next()) {
		t.Fatalf("opened %+v, %v", r, err)
	}
	if _, err := roster.Open(bytes.Replace(signed, []byte(".invalid:1"), []byte(".invalid:2"), 1), c.Network.ID, operator); err == nil {
		t.Error("opened an edited roster")
	}
	if _, err := roster.Open(signed, proof.Hash{1}, operator); err == nil {
		t.Error("opened another network's roster")
	}
	if _, err := roster.Open(signed, c.Network.ID, c.Roster.Nodes[0].Key); err == nil {
		t.Error("opened a roster under another key")
	}
}

func without(name string) func(*roster.Roster) {
	return func(r *roster.Roster) {
		r.Nodes = slices.DeleteFunc(r.Nodes, func(n roster.Node) bool { return n.Name == name })
	}
}

// adding enlists nodes that are sound in themselves.
func adding(nodes []roster.Node) func(*roster.Roster) {
	return func(r *roster.Roster) {
		for _, n := range nodes {
			key := sha256.Sum256([]byte(n.Name))
			n.Key, n.Address = key[:], "node.invalid:1"
			r.Nodes = append(r.Nodes, n)
		}
	}
}

func gateways(from, to int) (nodes []roster.Node) {
	for i := from; i < to; i++ {
		nodes = append(nodes, roster.NewNode(roster.Gateway, 0, i))
	}
	return nodes
}

func TestAShardMayGainAPairOfReplicas(t *testing.T) {
	c, _, _ := changed(t)
	next := c.Roster.Next()
	adding(roster.NewReplicas(0, 3, 5))(next)
	if err := errors.Join(next.Check(), c.Roster.CheckSuccessor(next)); err != nil {
		t.Error(err)
	}
}

func TestOpeningRefusesWrongSizes(t *testing.T) {
	c, operator, signed := changed(t)
	padded := append(bytes.Repeat([]byte(" "), roster.MaxSignedSize), signed...)
	if _, err := roster.Open(padded, c.Network.ID, operator); err == nil {
		t.Error("opened a file over the bound")
	}
	if _, err := roster.Open(signed, c.Network.ID, operator[:31]); err == nil {
		t.Error("opened a roster under a short key")
	}
	if c.Roster.Nodes[0].Signed([]byte("message"), make([]byte, 63)) {
		t.Error("a short signature verified")
	}
}

func TestMalformedRostersAreRefused(t *testing.T) {
	c, _, _ := changed(t)
	for name, spoil := range map[string]func(*roster.Roster){
		"six certifiers":     without("certifier-6"),
		"a gap in a shard":   without("aggregator-0-0"),
		"one key twice":      func(r *roster.Roster) { r.Nodes[1].Key = r.Nodes[0].Key },
		"a former key again": func(r *roster.Roster) { r.Rekey("certifier-0", r.Replicas(0)[1].FormerKeys[0]) },
		"a short key":        func(r *roster.Roster) { r.Nodes[0].Key = r.Nodes[0].Key[:31] },
		"a false name":       func(r *roster.Roster) { r.Nodes[0].Name = "../certifier-0" },
		"no address":         func(r *roster.Roster) { r.Nodes[0].Address = "" },
		"a keyless gateway":  func(r *roster.Roster) { r.Rekey("gateway-0", nil) },
		"a removed key again": func(r *roster.Roster) {
			r.Nodes[0].Key = r.Gateways()[0].Key
			r.Remove("gateway-0")
		},
		"nine replicas":     adding(roster.NewReplicas(0, 3, 9)),
		"too many nodes":    adding(gateways(1, roster.MaxNodes)),
		"a split to nobody": func(r *roster.Roster) { r.Splits[0].Shard = 9 },
	} {
		r := c.Roster.Next()
		spoil(r)
		if r.Check() == nil {
			t.Errorf("%s: passed", name)
		}
	}
}

func TestSuccessorKeepsQuorumsAndHistory(t *testing.T) {
	c, _, _ := changed(t)
	if err := c.Roster.CheckSuccessor(c.Roster.Next()); err != nil {
		t.Fatal(err)
	}
	for name, spoil := range map[string]func(*roster.Roster){
		"the same version": func(r *roster.Roster) { r.Version-- },
		"fewer replicas":   without("aggregator-0-2"),
		"one more replica": func(r *roster.Roster) { r.Nodes = append(r.Nodes, roster.NewNode(roster.Aggregator, 0, 3)) },
		"a dropped split":  func(r *roster.Roster) { r.Splits = nil },
		"a changed split":  func(r *roster.Roster) { r.Splits[0].First++ },
		"a forgotten key":  func(r *roster.Roster) { r.Nodes[0].Key = make([]byte, 32) },
	} {
		next := c.Roster.Next()
		spoil(next)
		if c.Roster.CheckSuccessor(next) == nil {
			t.Errorf("%s: passed", name)
		}
	}
}

func TestFormerKeyVerifiesButDoesNotIdentify(t *testing.T) {
	c := simloop.NewCast(1, simloop.Options{})
	old, message := c.Keys["aggregator-0-0"], []byte("a mark")
	c.Rekey("aggregator-0-0")
	moved, other := c.Roster.Replicas(0)[0], c.Roster.Replicas(0)[1]
	if signature := ed25519.Sign(old, message); !moved.Signed(message, signature) || other.Signed(message, signature) {
		t.Error("an old signature must verify for its own name only")
	}
	if _, found := c.Roster.ByKey(old.Public().(ed25519.PublicKey)); found {
		t.Error("a former key identifies a node")
	}
}

func TestParseName(t *testing.T) {
	for _, want := range roster.Members(2, 3, 11) {
		if got, ok := roster.ParseName(want.Name); !ok || !reflect.DeepEqual(got, want) {
			t.Errorf("%s parsed as %+v", want.Name, got)
		}
	}
	for _, name := range []string{"", "gateway", "gateway-01", "gateway-0.bak", "aggregator-1", "certifier-0-0", "operator-0"} {
		if _, ok := roster.ParseName(name); ok {
			t.Errorf("%q parsed", name)
		}
	}
}

func FuzzOpen(f *testing.F) {
	c, operator, signed := changed(f)
	f.Add(signed)
	f.Fuzz(func(t *testing.T, data []byte) {
		if r, err := roster.Open(data, c.Network.ID, operator); err == nil && !reflect.DeepEqual(r.Next(), c.Roster.Next()) {
			t.Fatalf("opened a roster that was never signed: %+v", r)
		}
	})
}
