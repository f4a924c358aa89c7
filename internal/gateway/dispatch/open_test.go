package dispatch

import (
	"flag"
	"log/slog"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

var open = flag.Bool("open", false, "also run the tests of the README's known issues, which are expected to fail")

// The gateway is cut off with seats 0 to 2. Seat 0 is faulty: it certifies round 2 with the other four, and denies it.
func TestOpenOneFaultyCertifierCannotMakeUnspentStale(t *testing.T) {
	if !*open {
		t.Skip("a known issue; -open runs it")
	}
	c, host := chaintest.New("net", proof.EmptyRoots(), 0), &steppedHost{now: time.Second}
	view, err := NewView(c.Network, proof.Standard, host, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	c.Idle()
	view.Handle(roster.NewNode(roster.Aggregator, 0, 0), &wire.Certified{Round: c.Latest()})
	c.Idle()
	host.now += time.Second
	for n := range 3 {
		seat := roster.NewNode(roster.Certifier, 0, n)
		view.Handle(seat, &wire.Status{Round: 1})
		view.Handle(seat, &wire.PollAnswer{Poll: wire.Poll{Asked: host.now}, Round: 1, Unsure: 1})
	}
	if asked, newest := view.confirmed(); asked != 0 && newest < c.Latest().Header.Round {
		t.Errorf("the gateway would say unspent as of round %d, though round %d is certified", newest, c.Latest().Header.Round)
	}
}
