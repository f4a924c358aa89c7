package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
)

// wantRecovery offers shard 1 a light load, and wants all of it certified after ten seconds.
func (n *network) wantRecovery() {
	n.t.Helper()
	n.flood(2000, 10)
	flooded, _ := n.flood(2000, 5)
	if bound := count(flooded, wire.Bound); bound != len(flooded) {
		n.t.Errorf("%d of %d certified, at a supposed rate of %.0f a second",
			bound, len(flooded), n.replica(n.leader(1)).term.flow.Rate(n.Elapsed()))
	}
}

func TestAStepHeldThroughAPauseDoesNotLowerTheRateForGood(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	n.Isolate("certifier-6")
	for _, node := range n.Roster.Replicas(0) {
		n.Isolate(node.Name)
	}
	for range 2 {
		n.submit(n.freshIn(1, 600)...)
		n.Run(time.Second)
	}
	n.Run(30 * time.Second)
	n.Heal()
	n.Run(10 * time.Second)
	n.until("every shard takes spends", n.open)
	n.wantRecovery()
}

func TestOneSlowStepDoesNotLowerTheRateForGood(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	n.Hook = func(p *simloop.Packet) {
		if _, ok := p.Message.(*wire.StepDone); ok {
			p.Delay = 3800 * time.Millisecond
		}
	}
	n.expect(wire.Bound, n.submit(n.freshIn(1, 520)...))
	n.Hook = nil
	n.Run(10 * time.Second)
	n.wantRecovery()
}

// The liar calls a step done just often enough to be waited for again.
func TestOneLiarCannotHoldBackAShard(t *testing.T) {
	t.Parallel()
	certified := func(lying bool) int {
		n := newNetwork(t, 2)
		n.narrowLinks(1, 27_000_000)
		narrow := n.Hook
		n.Hook = func(p *simloop.Packet) {
			switch p.Message.(type) {
			case *wire.StepDone:
				if r := n.replica(p.To.Name); p.From.Name == "certifier-6" && r.term != nil {
					p.Drop = !lying || !r.term.flow.Excused(6)
				}
			case *ballot.CommitVote: // certification takes as long as the brief says
				p.Delay = 1500 * time.Millisecond
			}
			narrow(p)
		}
		flooded, _ := n.flood(5000, 12)
		t.Logf("lying %v: %d certified, %d refused, %d expired", lying, count(flooded, wire.Bound), count(flooded, wire.Refused), count(flooded, wire.Expired))
		return count(flooded, wire.Bound)
	}
	if silent, lying := certified(false), certified(true); lying < silent*9/10 {
		t.Errorf("%d certified beside the liar, and %d if it is silent", lying, silent)
	}
}

// As TestLiarsCannotHideASlowCertifierFromTheWindow, but they never call a slice's last step done.
func TestLiarsThatSkipTheLastStepCannotHideASlowCertifier(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	var busyUntil time.Duration
	last := map[wire.StepDone]bool{}
	n.Hook = func(p *simloop.Packet) {
		switch m := p.Message.(type) {
		case *wire.SlicePart:
			last[wire.StepDone{Build: m.Build, Step: m.Step}] = !m.More
		case *wire.StepDone:
			p.Drop = last[*m] && p.From.Name >= "certifier-5"
		case *ballot.SliceHeld:
			p.Drop = p.From.Name >= "certifier-5"
		}
		if between(p) && p.To.Name == "certifier-0" && wire.LaneOf(p.Message) != wire.Control {
			head, bulk, _ := wire.Encode(p.Message)
			busyUntil = max(busyUntil, n.Elapsed()) + time.Duration(len(head)+len(bulk))*2*time.Microsecond
			p.Delay = busyUntil - n.Elapsed()
		}
	}
	var flooded []*request
	for range 1000 {
		flooded = append(flooded, n.submit(n.freshIn(1, 40)...)...)
		n.Run(20 * time.Millisecond)
	}
	n.Run(time.Minute)
	bound := count(flooded, wire.Bound)
	if t.Log(bound, "certified"); bound < 20*780*3/4 || bound+count(flooded, wire.Refused) != len(flooded) {
		t.Errorf("want about %d certified, and all the rest refused; %d expired", 20*780, count(flooded, wire.Expired))
	}
}

// The liar gives its word every 1.4 s, so always before the round is certified.
func TestALiarThatIsLateButNeverExcusedCannotHoldBackAShard(t *testing.T) {
	t.Parallel()
	const every = 1400 * time.Millisecond
	n := newNetwork(t, 2)
	n.Hook = func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *wire.StepDone:
			if p.From.Name == "certifier-6" {
				p.Delay = every - n.Elapsed()%every
			}
		case *ballot.CommitVote:
			p.Delay = 1500 * time.Millisecond
		}
	}
	flooded, _ := n.flood(4000, 15)
	if bound := count(flooded, wire.Bound); bound < len(flooded)*9/10 {
		t.Errorf("%d of %d certified", bound, len(flooded))
	}
}
