package dispatch

import (
	"log/slog"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/gateway/netview/netviewtest"
	"keelstone.example/keelstone/proof"
)

func TestLookupsGoToANearReplicaWhileItKeepsUp(t *testing.T) {
	host := &netviewtest.Host{At: time.Second}
	view, err := NewView(chaintest.New("net", proof.EmptyRoots(), 0).Network, proof.Standard, host, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	view.ReviewSite(roster.Node{Site: "c"})
	for i, site := range []string{"a", "b", "c"} {
		replica := roster.NewNode(roster.Aggregator, 0, i)
		replica.Site = site
		view.Handle(replica, &wire.Status{Ready: true})
	}
	d, rt := &Dispatcher{view: view, now: host.At, readers: map[uint32]*reader{}}, new(route)
	d.followReaders(rt, view.Nodes.AppendLive(nil, view.Nodes.Shard(0)))
	want := func(when string, near bool) {
		t.Helper()
		if got := d.bestReader(rt, false).Node; (got.Site == "c") != near {
			t.Errorf("%s, it asks site %s", when, got.Site)
		}
	}
	want("at first", true)
	if first := view.Nodes.Archives(0, func(roster.Node) bool { return true })[0]; first.Node.Site != "c" {
		t.Errorf("it asks site %s for rounds", first.Node.Site)
	}
	near := rt.readers[2]
	near.unanswered = 1000
	want("under a backlog", false)
	near.unanswered = 1
	asked := &request{toReader: sent{open: true, path: near.path, at: d.now}}
	d.now += time.Second
	d.stopAsking(asked)
	want("after a slow answer", false)
	d.now += slowFor
	want("later", true)
}
