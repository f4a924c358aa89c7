package netview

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

func newSteppedView(t *testing.T) (*View, *netviewtest.Host) {
	host := &netviewtest.Host{At: time.Second}
	view, err := New(chaintest.New("net", proof.EmptyRoots(), 0).Network, proof.Standard, host, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return view, host
}

func nodeIn(site string, role roster.Role, index int) roster.Node {
	n := roster.NewNode(role, 0, index)
	n.Site = site
	return n
}

func TestAGatewayIsIsolatedOnlyIfOtherSitesCanGoOnWithoutIt(t *testing.T) {
	for name, c := range map[string]struct {
		site     string
		heard    []string // the sites of the seats that go on sending
		isolated bool
	}{
		"two seats beside it":    {"a", []string{"a", "a"}, true},
		"nobody":                 {"a", nil, true},
		"one seat elsewhere":     {"a", []string{"a", "b"}, false},
		"three seats beside it":  {"a", []string{"a", "a", "a"}, false},
		"a network has no sites": {"", nil, false},
	} {
		view, host := newSteppedView(t)
		review := func(after time.Duration, heard ...string) bool {
			for seat, site := range heard {
				view.Handle(nodeIn(site, roster.Certifier, seat), &wire.Status{})
			}
			host.At += after
			return view.ReviewSite(nodeIn(c.site, roster.Gateway, 0))
		}
		all := []string{"a", "a", "b", "b", "c", "c", "d"}
		const tick = 250 * time.Millisecond
		if review(tick, all...) || review(time.Minute) || review(tick, all...) {
			t.Errorf("%s: its own stall isolated it", name)
		}
		for i, want := range []bool{false, false, c.isolated} {
			if review(tick, c.heard...) != want {
				t.Errorf("%s: at review %d, isolated is %v", name, i+1, view.Isolated())
			}
		}
		if review(tick, all...) {
			t.Errorf("%s: it stays isolated", name)
		}
	}
}
