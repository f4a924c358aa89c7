package newlog

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/simloop"
)

// Seat 0 suspends the shard, and is wiped before any peer has. Its answer must not be one of the five.
func TestASuspensionThatItsSeatMayHaveForgottenDoesNotCount(t *testing.T) {
	r := newRig(t)
	first, obeying, wiped, done := r.Node("certifier-0"), 1, false, false
	r.Hook = func(p *simloop.Packet) {
		switch m := p.Clone().(type) {
		case *certifier.Inquiry:
			if to, _ := r.Roster.Node(p.To.Name); to.Index >= obeying {
				p.Message, m.Suspend = m, nil
			}
			p.Drop = wiped && p.From == r.operator && p.To == first
		case *certifier.Knowledge:
			wiped = wiped || p.To == r.operator && len(m.Suspended.Shards) > 0
		}
	}
	err := r.await(func(env loop.Env) (loop.Handler, error) {
		return StartLastLook(env, r.config(), []uint16{0}, func(*Outlook) { done = true }), nil
	}, func() bool { return wiped })
	if err != nil {
		t.Fatal(err)
	}
	r.Run(10 * time.Millisecond)
	r.seats[0].Restore(first, nil)
	if !r.RunUntil(reportLife/2, r.seats[0].Intact) {
		t.Fatal("the script is wrong: the seat has not rejoined while its answer counts")
	}
	if obeying = 5; r.RunUntil(reportLife, func() bool { return done }) {
		t.Fatal("the shard counts as suspended, and only four seats know of that")
	}
	if obeying = 6; !r.RunUntil(time.Second, func() bool { return done }) {
		t.Fatalf("five have suspended it, and the look is still %s", r.waiting)
	}
}
