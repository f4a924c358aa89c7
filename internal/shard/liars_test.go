package shard

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// One honest seat is far from everyone. The liars ignore whoever has led for a
// while, so that it alone seems to need that seat.
func TestLiarsCannotKeepTheLeadMoving(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	var leader string
	var since time.Duration
	n.Hook = func(p *simloop.Packet) {
		if now := n.leader(1); now != leader {
			leader, since = now, n.Elapsed()
		}
		if _, ok := p.Message.(*wire.Echo); !ok {
			return
		}
		switch p.From.Name {
		case "certifier-4":
			p.Delay = 200 * time.Millisecond
		case "certifier-5", "certifier-6":
			p.Drop = p.To.Name == leader && n.Elapsed()-since > 1500*time.Millisecond
		}
	}
	before := n.terms()
	n.Run(25 * time.Second)
	if changes := n.terms() - before; changes > 2 {
		t.Errorf("there were %d new terms, and each follower needs one to have its try", changes)
	}
}

// The two liars are silent, so nothing says that the slice is in doubt but the one seat that got it wrong.
func TestASliceThatOneOfTheFiveHonestSeatsGotWrongIsBuiltAgain(t *testing.T) {
	n := newNetworkOf(t, simloop.Options{Shards: 1, Replicas: 1})
	n.certify(1, 20)
	var spoiled uint64
	n.Hook = func(p *simloop.Packet) {
		switch m := p.Clone().(type) {
		case *wire.Attestation, *wire.SliceNeed:
			p.Drop = p.From.Name >= "certifier-5"
		case *wire.SlicePart:
			if p.To.Name == "certifier-0" && (spoiled == 0 || spoiled == m.Build) {
				spoiled, p.Message = m.Build, m
				m.Data[len(m.Data)-1] ^= 1
			}
		}
	}
	n.certify(1, 20)
}

// Each step takes longer than any ballot lasts, and the liars cast doubt on every one.
func TestLiarsCannotHaveASlowSliceBuiltAgainForEver(t *testing.T) {
	n := newNetworkOf(t, simloop.Options{Shards: 1, Replicas: 1})
	n.certify(1, 20)
	n.Hook = func(p *simloop.Packet) {
		switch m := p.Message.(type) {
		case *wire.Attestation:
			if p.From.Name >= "certifier-5" {
				p.Message = &wire.Attestation{StepID: m.StepID}
			}
		case *wire.SlicePart:
			if p.To.Name == "certifier-0" {
				p.Delay = 10 * time.Second
			}
		}
	}
	n.certify(1, 20)
}

// An offer of no leaves needs no attestations, and a cut can never go back.
func TestAReplicaCannotOfferInTheNameOfAnotherShard(t *testing.T) {
	n := newNetwork(t, 3)
	liar, sequencer := n.Node(n.follower(2)), n.leader(0)
	n.Hook = func(p *simloop.Packet) {
		if m, ok := p.Clone().(*wire.Offer); ok && m.Added == 0 {
			m.Cut.Index += 1 << 40
			if from, _ := n.Roster.Node(p.From.Name); from.Shard != 2 {
				liar.Env.Send(sequencer, wire.NewRelay(from.Name, sequencer, m))
			}
		}
	}
	n.Run(3 * time.Second)
	if slices.ContainsFunc(n.cut, func(span proof.ShardCut) bool { return span.Index >= 1<<40 }) {
		t.Fatalf("the certified cut is %v", n.cut)
	}
}

func TestLiarsThatKeepAskingAgainTakeLittleOfALeadersLink(t *testing.T) {
	t.Parallel()
	certified := func(lying bool) int {
		n := newNetworkOf(t, simloop.Options{Shards: 2, Replicas: 1})
		n.narrowLinks(1, 4_500_000)
		narrow, leader := n.Hook, n.leader(1)
		var need wire.SliceNeed
		n.Hook = func(p *simloop.Packet) {
			if m, ok := p.Message.(*wire.SlicePart); ok && p.From.Name == leader && m.Round >= need.From.Round {
				need.From, need.From.Step = m.StepID, 0
			}
			narrow(p)
		}
		n.watch(func() {
			ask := wire.SliceNeed{From: need.From}
			for _, e := range n.replica(leader).ledger.Tail() {
				ask.Entries = append(ask.Entries, e.At.Index)
			}
			for seat := 5; lying && seat < proof.CommitteeSize; seat++ {
				n.Node(roster.CertifierName(seat)).Env.Send(leader, &ask)
			}
		})
		flooded, _ := n.flood(800, 10)
		t.Logf("lying %v: %d certified, %d refused, %d expired", lying, count(flooded, wire.Bound), count(flooded, wire.Refused), count(flooded, wire.Expired))
		return count(flooded, wire.Bound)
	}
	if calm, lying := certified(false), certified(true); lying < calm*3/4 {
		t.Errorf("%d certified beside the liars, and %d without", lying, calm)
	}
}

// A shard builds nothing on its split until that is certified, which is no fault of its leader's.
func TestASplitThatIsSlowToCertifyMovesNoLeadAndLetsNothingExpire(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	n.Hook = func(p *simloop.Packet) {
		if _, ok := p.Message.(*ballot.CommitVote); ok {
			p.Delay = 3 * time.Second
		}
	}
	n.flood(200, 4)
	term := n.replica(n.leader(1)).elected
	for _, node := range n.Split(1, 192) {
		n.addReplica(node.Name, nil)
	}
	var flooded []*request
	for ; len(n.cut) < 3; n.Run(20 * time.Millisecond) {
		flooded = append(flooded, n.offer(n.freshIn(1, 4)...)...)
	}
	n.await("all are answered", flooded, answered)
	t.Logf("%d of %d were refused", count(flooded, wire.Refused), len(flooded))
	if changes, expired := n.replica(n.leader(1)).elected-term, count(flooded, wire.Expired); changes > 0 || expired > 0 {
		t.Errorf("there were %d new terms, and %d spends expired", changes, expired)
	}
}

func TestALyingGatewayCannotKeepTheLeadMoving(t *testing.T) {
	t.Parallel()
	n := newNetworkOf(t, simloop.Options{Shards: 1, Gateways: 2})
	var liar *simloop.Node
	liar = n.AddStub(roster.GatewayName(1), func(from roster.Node, m any) {
		if _, ok := m.(*wire.Status); ok && from.Name != n.leader(0) {
			liar.Env.Send(from.Name, &wire.ProbeAnswer{})
		}
	})
	before := n.terms()
	n.Run(30 * time.Second)
	if changes := n.terms() - before; changes == 0 || changes > 2 {
		t.Errorf("there were %d new terms, and each follower needs one to have its try", changes)
	}
}
