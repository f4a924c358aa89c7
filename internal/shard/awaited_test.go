package shard

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/known"
)

// betweenShards reports whether a packet passes between shard 1 and shard 0, whose replicas sequence.
func betweenShards(p *simloop.Packet) bool {
	return strings.HasPrefix(p.From.Name, "aggregator") && strings.HasPrefix(p.To.Name, "aggregator") && inShardOne(p.From) != inShardOne(p.To)
}

func TestAShardThatIsCutFromTheSequencerLosesNoSpend(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	n.Hook = func(p *simloop.Packet) {
		_, rounds := p.Message.(*wire.Rounds)
		_, request := p.Message.(*wire.RoundsRequest)
		p.Drop = betweenShards(p) && !rounds && !request
	}
	var spends []*request
	if pause := n.longestPause(2*time.Minute, func() { spends = append(spends, n.submit(n.freshIn(1, 1)...)...) }); pause > 2*time.Second {
		t.Errorf("rounds paused for %v", pause)
	}
	n.Run(time.Second)
	spends = slices.DeleteFunc(spends, func(q *request) bool { return !accepted(q) })
	if n.expect(wire.Bound, spends); len(spends) < 50 {
		t.Fatalf("only %d spends were accepted", len(spends))
	}
}

// The sequencer takes no offer of shard 1, and tells the certifiers that it waits for one.
func TestALyingSequencerCannotOutwaitAHold(t *testing.T) {
	t.Parallel()
	var attempts uint64
	for name, lie := range map[string]func(a *wire.Agenda, logEnd proof.Position) (sent bool){
		"its agendas are true": func(*wire.Agenda, proof.Position) bool { return true },
		"it sends no agenda":   func(*wire.Agenda, proof.Position) bool { return false },
		"it closes no round": func(a *wire.Agenda, _ proof.Position) bool {
			a.Closed, a.ClosesIn = false, time.Hour
			return true
		},
		"it calls the round sealed with the spends": func(a *wire.Agenda, logEnd proof.Position) bool {
			a.Cuts = append(slices.Clone(a.Cuts), logEnd)
			return true
		},
		"it calls the round sealed without them": func(a *wire.Agenda, _ proof.Position) bool {
			a.Cuts = append(slices.Clone(a.Cuts), a.Cuts[0])
			return true
		},
		"each agenda has a new ballot": func(a *wire.Agenda, _ proof.Position) bool {
			attempts++
			a.Ballot.Attempt += attempts
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 2)
			leader := n.replica(n.leader(1))
			n.Hook = func(p *simloop.Packet) {
				switch m := p.Message.(type) {
				case *wire.Offer, *wire.Relay, *wire.Certified:
					p.Drop = betweenShards(p)
				case *ballot.Waited:
					p.Message = &ballot.Waited{Reply: m.Reply}
				case *wire.Agenda:
					if betweenShards(p) {
						told := *m
						p.Message, p.Drop = &told, !lie(&told, leader.log.Marked())
					}
				}
			}
			spends := n.offer(n.freshIn(1, 5)...)
			n.await("they are accepted", spends, accepted)
			if n.Run(time.Minute); n.round >= spends[0].deadline {
				t.Fatalf("round %d is certified without the spends that were due in it", spends[0].deadline)
			}
			n.Hook = nil
			n.expect(wire.Bound, spends)
		})
	}
}

// Shard 1 sends the sequencer no offer, and the certifiers one that it could not take.
func TestAFalseOfferToTheCertifiersProlongsNoHold(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*wire.Offer){
		"four attestations": func(o *wire.Offer) { o.Votes = o.Votes[:min(len(o.Votes), 4)] },
		"no cosignature":    func(o *wire.Offer) { o.Move.Cosignature = wire.Cosignature{} },
		"a blank split":     func(o *wire.Offer) { o.Split = &wire.Split{} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 2)
			n.Hook = func(p *simloop.Packet) {
				switch m := p.Message.(type) {
				case *wire.Relay:
					p.Drop = true
				case *wire.Offer:
					if inShardOne(p.From) {
						offer := *m
						spoil(&offer)
						p.Message, p.Drop = &offer, betweenShards(p)
					}
				}
			}
			n.expect(wire.Expired, n.offer(n.freshIn(1, 5)...))
		})
	}
}

// Three seats are faulty: one is down, and two vote but attest nothing.
func TestOpenTwoLiarsBesideADeadSeatExpireNoSpend(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	n.Node("certifier-0").Kill()
	n.Hook = func(p *simloop.Packet) {
		_, attests := p.Message.(*wire.Attestation)
		p.Drop = attests && p.From.Name >= "certifier-5"
	}
	spends := n.offer(n.freshIn(1, 5)...)
	n.await("they are marked", spends, marked)
	n.Run(time.Minute)
	known.Check(t, n.round < spends[0].markedFor, "round %d is certified without the spends that were due in it", spends[0].markedFor)
}
