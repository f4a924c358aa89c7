package roster_test

import (
	"crypto/ed25519"
	"reflect"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// opened returns a roster as nodes hold it, with its entries out of order.
func opened(tb testing.TB, shards int) *roster.Roster {
	r := &roster.Roster{Version: 1}
	adding(append(roster.Members(shards, 3, 16), roster.NewCheckers(2)...))(r)
	slices.Reverse(r.Nodes)
	public, private, _ := ed25519.GenerateKey(nil)
	signed, err := r.Sign(proof.Hash{}, private)
	if err == nil {
		r, err = roster.Open(signed, proof.Hash{}, public)
	}
	if err != nil {
		tb.Fatal(err)
	}
	return r
}

func TestAnOpenedRosterAndADraftFindTheSameNodes(t *testing.T) {
	first := opened(t, 3)
	for _, r := range []*roster.Roster{first, first.Next()} {
		clear(r.Replicas(1)) // a caller's own copy
		var names []string
		for _, n := range slices.Concat(r.Replicas(1), r.Replicas(3), r.Checkers(6), r.Checkers(-1)) {
			names = append(names, n.Name)
		}
		if !slices.Equal(names, []string{"aggregator-1-0", "aggregator-1-1", "aggregator-1-2", "checker-6-0", "checker-6-1"}) || len(r.Attesters()) != 21 {
			t.Errorf("found %v, and %d attesters", names, len(r.Attesters()))
		}
		for _, want := range r.Nodes {
			if got, ok := r.Node(want.Name); !ok || !reflect.DeepEqual(got, want) {
				t.Errorf("%s is %+v", want.Name, got)
			}
		}
		if _, ok := r.Node("gateway-16"); ok {
			t.Error("found a stranger")
		}
	}
}

func BenchmarkLookups(b *testing.B) {
	r := opened(b, roster.MaxShards)
	for name, look := range map[string]func(){
		"Node":     func() { r.Node("aggregator-128-1") },
		"Replicas": func() { r.Replicas(128) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				look()
			}
		})
	}
}
