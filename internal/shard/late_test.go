package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// between reports whether a packet passes between shard 1 and a certifier.
func between(p *simloop.Packet) bool {
	shard1 := func(n *simloop.Node) bool { return strings.HasPrefix(n.Name, "aggregator-1") }
	certifier := func(n *simloop.Node) bool { return strings.HasPrefix(n.Name, "certifier") }
	return shard1(p.From) && certifier(p.To) || certifier(p.From) && shard1(p.To)
}

// Shard 1 is up throughout, and its slices come in late whatever their size.
func TestAShardWhoseSlicesAreLateLetsNothingExpire(t *testing.T) {
	t.Parallel()
	lost := map[string]bool{}
	for name, hook := range map[string]func(*simloop.Packet){
		"600 ms each way to the certifiers": func(p *simloop.Packet) {
			if between(p) {
				p.Delay = 600 * time.Millisecond
			}
		},
		"parts take 600 ms": func(p *simloop.Packet) {
			if _, ok := p.Message.(*wire.SlicePart); ok && between(p) {
				p.Delay = 600 * time.Millisecond
			}
		},
		"three certifiers must ask for each first step": func(p *simloop.Packet) {
			if m, ok := p.Message.(*wire.SlicePart); ok && between(p) && m.Step == 0 && p.To.Name < "certifier-3" {
				key := fmt.Sprint(m.Build, m.PartFirst, p.To.Name)
				p.Drop, lost[key] = !lost[key], true
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 2)
			n.Hook = hook
			flooded, _ := n.flood(2000, 20)
			t.Logf("%d certified, %d refused", count(flooded, wire.Bound), count(flooded, wire.Refused))
			if expired := count(flooded, wire.Expired); expired > 0 {
				t.Errorf("%d accepted spends expired", expired)
			}
			if bound := count(flooded, wire.Bound); bound < len(flooded)/4 {
				t.Errorf("only %d of %d were certified", bound, len(flooded))
			}
		})
	}
}

// Two liars answer every step at once, with a signature of nothing. One of the five
// honest certifiers takes about 780 spends a second, so that is the capacity.
func TestLiarsCannotHideASlowCertifierFromTheWindow(t *testing.T) {
	t.Parallel()
	for _, lying := range []bool{false, true} {
		n := newNetwork(t, 2)
		var busyUntil time.Duration
		n.Hook = func(p *simloop.Packet) {
			if m, ok := p.Message.(*wire.Attestation); ok && p.From.Name >= "certifier-5" {
				p.Drop, p.Message = !lying, &wire.Attestation{StepID: m.StepID}
			}
			if between(p) && p.To.Name == "certifier-0" {
				n.enqueue(p, &busyUntil, 500_000)
			}
		}
		var flooded []*request
		for range 1000 {
			flooded = append(flooded, n.offer(n.freshIn(1, 40)...)...)
			n.Run(20 * time.Millisecond)
		}
		n.Run(time.Minute)
		t.Logf("lying %v: %d certified, %d refused", lying, count(flooded, wire.Bound), count(flooded, wire.Refused))
		if bound := count(flooded, wire.Bound); bound < 20*780*3/4 || bound+count(flooded, wire.Refused) != len(flooded) {
			t.Errorf("want about %d certified, and all the rest refused; %d expired", 20*780, count(flooded, wire.Expired))
		}
	}
}
