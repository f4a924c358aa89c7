package roster_test

import (
	"bytes"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
)

func TestSitesAreSignedAndOptional(t *testing.T) {
	c, operator, plain := changed(t)
	if bytes.Contains(plain, []byte(`"site"`)) || c.Roster.Nodes[0].Near(c.Roster.Nodes[1]) {
		t.Fatal("a roster that names no site has one")
	}
	next := c.Roster.Next()
	next.Nodes[0].Site, next.Nodes[1].Site, next.Nodes[2].Site = "south", "north", "south"
	signed, err := next.Sign(c.Network.ID, c.Keys[roster.OperatorName])
	if err != nil {
		t.Fatal(err)
	}
	r, err := roster.Open(signed, c.Network.ID, operator)
	if err != nil || !slices.Equal(r.Sites(), []string{"north", "south"}) || !r.Nodes[0].Near(r.Nodes[2]) || r.Nodes[0].Near(r.Nodes[1]) {
		t.Fatalf("opened %+v, %v", r, err)
	}
	if _, err := roster.Open(bytes.Replace(signed, []byte("north"), []byte("south"), 1), c.Network.ID, operator); err == nil {
		t.Error("opened a roster with an edited site")
	}
	next.Nodes[0].Site = "North Pole"
	if next.Check() == nil {
		t.Error("a site's name may have a space")
	}
}

func TestNearNodesComeFirst(t *testing.T) {
	r := &roster.Roster{Nodes: roster.NewReplicas(0, 0, 5)}
	for site, want := range map[string][]int{"": {1, 2, 3, 4}, "north": {3, 1, 2, 4}} {
		r.Nodes[0].Site, r.Nodes[3].Site = site, site
		got := r.NearestFirst("aggregator-0-0", r.Replicas(0)[1:])
		if !slices.EqualFunc(got, want, func(n roster.Node, index int) bool { return n.Index == index }) {
			t.Errorf("in site %q the order is %v", site, got)
		}
	}
}
