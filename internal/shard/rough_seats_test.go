package shard

import (
	"strconv"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/proof"
)

func (b *busyShard) putSeatsFar(p *simloop.Packet) {
	if from, _ := b.Roster.Node(p.From.Name); from.Role == roster.Certifier {
		p.Delay = 30 * time.Millisecond
	}
}

// slowInTurn has attestations take 90 ms, as across sites. In each round, those of one of some seats take longer.
func (b *busyShard) slowInTurn(seats []string, by time.Duration) {
	b.meddle = func(p *simloop.Packet) {
		b.putSeatsFar(p)
		if m, ok := p.Message.(*wire.Attestation); ok {
			if p.Delay = 90 * time.Millisecond; p.From.Name == seats[int(m.Round)%len(seats)] {
				p.Delay += by
			}
		}
	}
}

func TestASixthSeatChecksForAsLongAsSeatsAreSlowInTurn(t *testing.T) {
	t.Parallel()
	b := newBusyShard(t, 0)
	const tooLittleForACall = 70 * time.Millisecond
	b.slowInTurn(b.checking()[:2], tooLittleForACall)
	if b.load(10 * time.Second); len(b.checking()) != proof.Quorum {
		t.Fatalf("two slow seats had a slice go to %v", b.checking())
	}
	var all []string
	for seat := range proof.CommitteeSize {
		all = append(all, roster.CertifierName(seat))
	}
	b.slowInTurn(all, tooLittleForACall)
	if b.load(8 * time.Second); len(b.checking()) != proof.Quorum+1 {
		t.Fatalf("with all slow in turn, a slice went to %v", b.checking())
	}
	b.slowInTurn(all, 200*time.Millisecond)
	for range 130 { // longer than it is taken for at a time
		if b.load(time.Second); len(b.checking()) != proof.Quorum+1 {
			t.Fatalf("round %d went to %v", b.newest.Round, b.checking())
		}
	}
}

func TestAnEarlyStepTakesUnmarkedEntriesAndIsOfferedOnceTheyAreMarked(t *testing.T) {
	t.Parallel()
	b := newBusyShard(t, 0)
	type step struct{ round, end uint64 }
	var marked uint64
	unmarked, offered := map[wire.StepID]uint64{}, map[step]bool{}
	b.meddle = func(p *simloop.Packet) {
		b.putSeatsFar(p)
		switch m := p.Message.(type) {
		case *fence.Note:
			p.Delay = 150 * time.Millisecond
		case *wire.SlicePart:
			marked = b.replica(p.From.Name).ledger.End()
			for i := range len(m.Refs) / wire.RefSize {
				if index, _ := m.Ref(i); index > marked {
					unmarked[m.StepID] = max(unmarked[m.StepID], index)
				}
			}
		case *wire.Offer:
			if marked = b.replica(p.From.Name).ledger.End(); m.Cut.Index > marked {
				t.Fatalf("entry %d is offered, and only %d marked", m.Cut.Index, marked)
			}
			offered[step{m.Round, m.Cut.Index}] = offered[step{m.Round, m.Cut.Index}] || !m.Final
		}
	}
	b.expect(wire.Bound, b.load(12*time.Second))
	early := 0
	for id, end := range unmarked {
		if offered[step{id.Round, end}] {
			early++
		}
	}
	if early < 6 {
		t.Errorf("of %d steps with unmarked entries, %d were offered before their slice's last", len(unmarked), early)
	}
}

// withForwarders puts the seats in far sites, two to a site, and returns the two that then forward.
func (b *busyShard) withForwarders() map[string]bool {
	b.t.Helper()
	b.Roster = b.Roster.Next()
	for i, node := range b.Roster.Nodes {
		if b.Roster.Nodes[i].Site = "near"; node.Role == roster.Certifier {
			b.Roster.Nodes[i].Site = "far-" + strconv.Itoa(node.Index/2)
		}
	}
	b.load(2 * time.Second)
	forwarders := map[string]bool{}
	b.meddle = func(p *simloop.Packet) {
		if _, ok := p.Message.(*wire.Forwarded); ok {
			forwarders[p.From.Name] = true
		}
	}
	if b.load(time.Second); len(forwarders) != 2 {
		b.t.Fatalf("the forwarders are %v", forwarders)
	}
	return forwarders
}

// Both reserves only make up for the forwarders, so the slice needs both neighbours too.
func TestSeatsWhoseForwardersFreezeAreSentWhatTheyMissed(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after < time.Second; after += 200 * time.Millisecond { // in each part of a round
		b := newBusyShard(t, 0)
		frozen := b.withForwarders()
		b.load(after)
		b.meddle = func(p *simloop.Packet) { p.Drop = frozen[p.From.Name] || frozen[p.To.Name] }
		b.noneMissesARound()
	}
}

func TestSeatsWhoseForwardersFreezeAreSentTwoSlicesAtOnce(t *testing.T) {
	t.Parallel()
	b := newBusyShard(t, 0)
	frozen, answerProbes := b.withForwarders(), true
	b.load(800 * time.Millisecond) // so that some of a slice is attested, and the next goes to the same five
	type copyOf struct {
		step wire.StepID
		to   string
	}
	missing := map[copyOf]bool{}
	b.meddle = func(p *simloop.Packet) {
		p.Drop = frozen[p.From.Name]
		switch m := p.Message.(type) {
		case *wire.Echo:
			p.Drop = p.Drop && !answerProbes
		case *wire.SliceNeed: // so that they get only what they are sent unasked
			p.Drop = true
		case *wire.Expect:
			if m.Part != nil && answerProbes {
				missing[copyOf{m.Part.StepID, p.To.Name}] = true
			}
		case *wire.SlicePart:
			delete(missing, copyOf{m.StepID, p.To.Name})
		}
	}
	if b.load(1200 * time.Millisecond); len(b.replica(b.leader(0)).ledger.Overlays()) < 2 || len(missing) == 0 {
		t.Fatalf("no two slices wait, with these missing: %v", missing)
	}
	answerProbes = false
	if b.load(500 * time.Millisecond); len(missing) > 0 {
		t.Errorf("these were not sent again: %v", missing)
	}
}
