package shard

import (
	"maps"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// busyShard is one that has enough spends to hold two seats in reserve.
type busyShard struct {
	*network
	sentTo map[wire.StepID]map[string]bool // by each slice's first step
	newest wire.StepID
	meddle func(*simloop.Packet)
}

func newBusyShard(t *testing.T, memoryCap int64) *busyShard {
	b := &busyShard{network: newNetworkOf(t, simloop.Options{Shards: 1, Replicas: 1}), sentTo: map[wire.StepID]map[string]bool{}, meddle: func(*simloop.Packet) {}}
	b.limits.MinStep, b.memoryCap = 1, memoryCap
	b.Node(b.leader(0)).Restart()
	b.until("it takes spends", b.open)
	b.Hook = func(p *simloop.Packet) {
		if part, ok := p.Message.(*wire.SlicePart); ok {
			id := part.StepID
			if id.Step = 0; b.sentTo[id] == nil {
				b.sentTo[id], b.newest = map[string]bool{}, id
			}
			b.sentTo[id][p.To.Name] = true
		}
		b.meddle(p)
	}
	b.load(3 * time.Second)
	if len(b.checking()) != proof.Quorum {
		t.Fatalf("a slice went to %v", b.checking())
	}
	return b
}

func (b *busyShard) checking() []string { return slices.Sorted(maps.Keys(b.sentTo[b.newest])) }

func (b *busyShard) load(d time.Duration) (all []*request) {
	for end := b.Elapsed() + d; b.Elapsed() < end; b.Run(40 * time.Millisecond) {
		all = append(all, b.submit(b.fresh(2)...)...)
	}
	return all
}

// noneMissesARound loads the shard, and requires each spend to be in the first round that it could reach.
func (b *busyShard) noneMissesARound() {
	b.t.Helper()
	for _, q := range b.expect(wire.Bound, b.load(4*time.Second)) {
		if wait := q.ended - q.began; wait > 1200*time.Millisecond {
			b.t.Fatalf("a spend waited %v", wait)
		}
	}
}

func TestALightShardGoesBackToAllSevenSeats(t *testing.T) {
	t.Parallel()
	b := newBusyShard(t, 0)
	b.Run(2 * time.Second)
	if b.certify(2, 1); len(b.checking()) != proof.CommitteeSize {
		t.Errorf("a slice of one spend went to %v", b.checking())
	}
}

func TestAReserveThatFailsInItsTurnIsReplacedWithinTheRound(t *testing.T) {
	t.Parallel()
	for _, attests := range []uint8{0, 1} { // steps, before it stops
		b := newBusyShard(t, 0)
		five, after, reserve := b.checking(), b.newest.Round, ""
		b.meddle = func(p *simloop.Packet) {
			switch m := p.Message.(type) {
			case *wire.SlicePart:
				if reserve == "" && !slices.Contains(five, p.To.Name) {
					reserve = p.To.Name
				}
			case *wire.Attestation:
				p.Drop = m.Round > after && (p.From.Name == five[0] || p.From.Name == reserve && m.Step >= attests)
			}
		}
		if b.noneMissesARound(); reserve == "" || len(b.checking()) != proof.Quorum {
			t.Errorf("the reserve was %q, and slices now go to %v", reserve, b.checking())
		}
	}
}

func TestASliceWhosePartsAreGoneIsBuiltAgainForTheReserves(t *testing.T) {
	t.Parallel()
	b := newBusyShard(t, 4<<20)
	five, round := b.checking(), b.newest.Round+1
	var first *wire.SlicePart
	b.meddle = func(p *simloop.Packet) {
		switch m := p.Message.(type) {
		case *wire.SlicePart:
			if first == nil && m.Round == round {
				first = m
			}
		case *wire.Attestation:
			if m.Round == round && m.Step == 0 && m.Build == first.Build {
				first.Data = make([]byte, 32<<20) // the leader's own copy, which it now has no room to keep
			}
			p.Drop = p.From.Name == five[0] && m.Round == round && m.Step > 0
		}
	}
	b.noneMissesARound()
	builds := slices.DeleteFunc(slices.Collect(maps.Keys(b.sentTo)), func(id wire.StepID) bool { return id.Round != round })
	if len(builds) != 2 {
		t.Errorf("its round had the slices %+v", builds)
	}
}

// A liar that answers probes only now and then would otherwise be chosen, and replaced, in every round.
func TestASeatThatWasGoneStaysInReserveForAWhile(t *testing.T) {
	t.Parallel()
	b := newBusyShard(t, 0)
	gone := b.checking()[0]
	b.meddle = func(p *simloop.Packet) {
		_, echo := p.Message.(*wire.Echo)
		p.Drop = echo && p.From.Name == gone
	}
	b.noneMissesARound()
	b.meddle = func(*simloop.Packet) {}
	if b.load(5 * time.Second); slices.Contains(b.checking(), gone) {
		t.Errorf("slices go to %v", b.checking())
	}
}
