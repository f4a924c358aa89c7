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

// With no roster to show that the first keys have left, a gateway believes their rounds for a while.
func TestTheTrueHandoversFreeAGatewayFromRetiredKeys(t *testing.T) {
	honest, forged := chaintest.New("net", proof.EmptyRoots(), 0), chaintest.New("net", proof.EmptyRoots(), 0)
	handover, _ := honest.HandOver(chaintest.NewKeys("successors")).Handover()
	honest.Idle()
	for range 10 {
		forged.Idle()
	}
	view, err := New(honest.Network, proof.Standard, &netviewtest.Host{At: time.Second}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	seat := func(n int) roster.Node { return roster.NewNode(roster.Certifier, 0, n) }
	view.Handle(seat(6), &wire.Latest{Round: forged.Latest()})
	for n := range 3 {
		view.Handle(seat(n), &wire.Latest{Round: honest.Latest(), Handovers: []proof.Handover{handover}})
	}
	if tip := view.Chain.Tip(); tip.Newest.Header() != honest.Latest().Header || tip.CutOf.Header() != honest.Latest().Header || view.Chain.Kept(10) != nil {
		t.Errorf("the gateway is at round %d, want %d and no later one kept", tip.Newest.Round(), honest.Latest().Header.Round)
	}
}

// hourLater is a gateway that starts long after the last round.
type hourLater struct{ *netviewtest.Host }

func (hourLater) Now() time.Time { return chaintest.GenesisTime.Add(time.Hour) }

func TestCatchingUpWithOldRoundsEndsNoPause(t *testing.T) {
	c := chaintest.New("net", proof.EmptyRoots(), 0)
	for range 12 {
		c.Idle()
	}
	view, err := New(c.Network, proof.Standard, hourLater{&netviewtest.Host{At: time.Second}}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	for _, round := range []uint64{7, 11, 12} {
		view.Handle(roster.NewNode(roster.Certifier, 0, 0), &wire.Latest{Round: c.Rounds[round]})
		// The next round is believed to be new whatever its date, as the gateway's clock may be wrong.
		if got := view.Chain.Tip().Newest.Round(); got != round || view.Chain.Paused() != (round != 12) {
			t.Fatalf("given round %d, it has round %d, and paused is %v", round, got, view.Chain.Paused())
		}
	}
}

// Round 2 is under way when the network splits, or pauses. The gateway has round 1, and so has every node that it hears.
func TestARoundThatMayBeCertifiedElsewhereKeepsAGatewayFromSayingUnspent(t *testing.T) {
	type answers map[string]wire.PollAnswer
	const leader = "aggregator-0-0"
	sure, unsure := wire.PollAnswer{Round: 1, Unsure: 1}, wire.PollAnswer{Round: 1, Unsure: 2}
	level := wire.PollAnswer{Round: 1}
	seats := func(said ...wire.PollAnswer) answers {
		heard := answers{}
		for seat, answer := range said {
			heard[roster.CertifierName(seat)] = answer
		}
		return heard
	}
	withLeader := func(heard answers) answers {
		heard[leader], heard["aggregator-0-1"] = level, level
		return heard
	}
	for name, test := range map[string]struct {
		heard           answers
		inTouch, likely bool
	}{
		"five seats have not locked it":        {seats(sure, sure, sure, sure, sure), true, true},
		"one of five has":                      {seats(sure, sure, sure, sure, unsure), false, true},
		"four seats, two of which may lie":     {seats(sure, sure, sure, sure), false, true},
		"three seats, one of which may lie":    {seats(sure, sure, sure), false, true},
		"one of three has locked it":           {seats(sure, sure, unsure), false, false},
		"two candidates":                       {answers{"aggregator-0-1": level, "aggregator-0-2": level}, false, false},
		"the sequencer and a candidate":        {withLeader(answers{}), false, false},
		"those, and two seats":                 {withLeader(seats(sure, sure)), false, false},
		"those, and three that have locked it": {withLeader(seats(unsure, unsure, unsure)), false, true},
	} {
		t.Run(name, func(t *testing.T) {
			c, nodes := chaintest.New("net", proof.EmptyRoots(), 0), new(roster.Roster)
			for i := range 3 {
				nodes.Nodes = append(nodes.Nodes, roster.NewNode(roster.Aggregator, 0, i))
			}
			host := &netviewtest.Host{At: time.Second}
			view, err := New(c.Network, proof.Standard, host, slog.New(slog.DiscardHandler))
			if err != nil {
				t.Fatal(err)
			}
			view.CatchUp(nodes, 0)
			c.Idle()
			view.Handle(nodes.Nodes[0], &wire.Certified{Round: c.Latest()})
			host.At += time.Minute
			for name, answer := range test.heard {
				node, _ := roster.ParseName(name)
				answer.Asked = host.At
				view.Handle(node, &wire.Status{Round: 1, Sequencer: name == leader})
				view.Handle(node, &answer)
			}
			// No further round can be certified without these nodes, so a balancer has no reason to leave.
			if view.InTouch() != test.inTouch || view.LikelyInTouch() != test.likely || view.CutOff() {
				t.Errorf("in touch: %v, likely: %v, cut off: %v", view.InTouch(), view.LikelyInTouch(), view.CutOff())
			}
		})
	}
}
