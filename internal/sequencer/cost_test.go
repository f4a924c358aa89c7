package sequencer

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
)

func TestAHeaderIsCertifiedInSixHopsAlsoBesideTwoDeadSeats(t *testing.T) {
	const hop = 15 * ms
	n := newNet(t, 1, 1, Config{})
	n.Latency = simloop.Span{Min: hop, Max: hop}
	for dead := range 3 {
		n.wantRounds(4, 5*time.Second)
		asked := 0
		n.hook = func(p *simloop.Packet) {
			// A seat that answers sixth has not yet said which rounds it keeps, and is sent one again.
			if _, vote := p.Message.(*ballot.PrepareVote); vote && p.From != n.certifier(6) {
				p.Delay = 3 * ms
			}
			if _, ok := p.Message.(*ballot.Commit); ok && p.To == n.certifier(6) {
				head, _, _ := wire.Encode(p.Message)
				asked += len(head)
			}
		}
		untilSent[ballot.Prepare](n)
		n.wantRounds(1, 6*hop+hop/2)
		if t.Logf("a seat is sent %d bytes for its lock and its commit vote", asked); asked > 12<<10 {
			t.Fatal("that is more than one block")
		}
		n.certifier(dead).Crash()
	}
}

// pulseLoop lets time pass as each shard's four pulses a second are answered.
type pulseLoop struct {
	loop.Loop
	now, step time.Duration
}

func (l *pulseLoop) Elapsed() time.Duration { return l.now }
func (l *pulseLoop) Send(string, any)       { l.now += l.step }

func BenchmarkPulse(b *testing.B) {
	for _, shards := range []int{8, 256} {
		b.Run(fmt.Sprint(shards), func(b *testing.B) {
			cast := simloop.NewCast(1, simloop.Options{Shards: shards})
			operator, _ := cast.Roster.Node(roster.OperatorName)
			signed, _ := cast.Roster.Sign(cast.Network.ID, cast.Keys[operator.Name])
			nodes, err := roster.Open(signed, cast.Network.ID, operator.Key)
			if err != nil {
				b.Fatal(err)
			}
			env := loop.Env{Loop: &pulseLoop{step: time.Second / time.Duration(4*shards)}, Roster: func() *roster.Roster { return nodes }}
			s, replicas := &Sequencer{env: env, pulses: pulses{}}, nodes.Aggregators()
			for i := 0; b.Loop(); i += 3 {
				s.onPulse(replicas[i%len(replicas)], new(wire.Pulse))
			}
		})
	}
}
