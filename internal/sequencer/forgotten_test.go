package sequencer

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/ballot"
)

// Seat 0 locks a round and is wiped. Its old vote still counts, so a lock on the parent must not end its doubt.
func TestARoundThatIsPreparedAfterItsChildEndsNoSeatsDoubt(t *testing.T) {
	const nonce = 7
	n := newNet(t, 40, 1, Config{})
	n.wantRounds(2, 2*time.Second)
	parent, wiped, committed := n.round()+1, false, false
	var late []func()
	n.hook = func(p *simloop.Packet) {
		switch m := p.Clone().(type) {
		case *ballot.PrepareVote:
			if from, to := p.From, p.To.Name; m.Round == parent && !wiped {
				p.Drop, late = true, append(late, func() { from.Env.Send(to, m) })
			} else if wiped && from == n.certifier(0) {
				p.Message, m.Nonce = m, nonce
			}
		case *ballot.LockVote:
			p.Drop = m.Round > parent
		case *ballot.Commit:
			switch round := m.Prepared.Block.Header.Round; {
			case round > parent && !wiped:
				wiped = true
				n.After(20*ms, func() { runAll(late) })
			case round == parent && m.Locked != nil:
				if committed = true; m.Nonce == nonce {
					t.Error("the request for the parent's commit votes repeats the new nonce")
				}
			}
		}
	}
	if !n.RunUntil(3*time.Second, func() bool { return committed }) {
		t.Fatal("the parent got no lock votes of its own")
	}
}
