package shard

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// pauseRounds keeps spends from being certified, so that they wait for their acceptance alone.
func pauseRounds(p *simloop.Packet) {
	if _, offer := p.Message.(*wire.Offer); offer {
		p.Drop = true
	}
}

func TestNoSpendIsAcceptedUntilEnoughSeatsHaveSavedItsEvidence(t *testing.T) {
	for name, lose := range map[string]func(seat string, m any) bool{
		"two seats get absence proofs": func(seat string, m any) bool { _, is := m.(*wire.Absences); return is && seat >= "certifier-2" },
		"four seats get receipts":      func(seat string, m any) bool { _, is := m.(*wire.Receipts); return is && seat >= "certifier-4" },
	} {
		t.Run(name, func(t *testing.T) {
			n, losing := newNetwork(t, 1), true
			n.Hook = func(p *simloop.Packet) {
				p.Drop = losing && lose(p.To.Name, p.Message)
				pauseRounds(p)
			}
			var spends []*request
			for range 5 {
				spend := n.fresh(1)
				spends = append(spends, n.submit(spend...)...)
				n.Run(100 * time.Millisecond)
				spends = append(spends, n.submit(spend...)...)
			}
			if n.Run(500 * time.Millisecond); slices.ContainsFunc(spends, accepted) {
				t.Fatal("a spend or its duplicate is accepted")
			}
			losing = false
			if n.Run(3 * time.Second); slices.ContainsFunc(spends, func(q *request) bool { return !accepted(q) }) {
				t.Fatal("what was lost is not sent again")
			}
		})
	}
}

func TestARetryIsAcceptedOnTheEvidenceThatTheSeatsAlreadyHave(t *testing.T) {
	n, toSeats, toGateway := newNetwork(t, 1), 0, 0
	spends := n.fresh(5)
	n.Hook = pauseRounds
	n.await("they are accepted", n.submit(spends...), accepted)
	n.Hook = func(p *simloop.Packet) {
		switch pauseRounds(p); p.Message.(type) {
		case *wire.Absences, *wire.Receipts:
			if p.To == n.gateway {
				toGateway++
			} else {
				toSeats++
			}
		}
	}
	if n.await("the retries are accepted", n.submit(spends...), accepted); toGateway != 1 || toSeats != 0 {
		t.Fatalf("the gateway is sent %d messages of evidence, and the seats %d", toGateway, toSeats)
	}
}

func TestANewLeaderSendsTheSeatsOnlyTheAbsenceProofsThatTheyLack(t *testing.T) {
	for _, lost := range []bool{false, true} {
		n, copies := newNetwork(t, 1), 0
		old, spends := n.leader(0), n.fresh(5)
		n.Hook = func(p *simloop.Packet) {
			if _, is := p.Message.(*wire.Absences); is && p.To != n.gateway && p.From.Name == old {
				p.Drop = lost
			} else if is && p.To != n.gateway {
				copies++
			}
			pauseRounds(p)
		}
		n.submit(spends...)
		n.Run(100 * time.Millisecond)
		n.Node(old).Kill()
		n.until("there is a new leader", func() bool { return n.leader(0) != "" })
		n.await("the retries are accepted", n.offer(spends...), accepted)
		if lost && copies != 3 || !lost && copies != 0 {
			t.Fatalf("the old leader's proofs were lost: %v; the new one sends %d copies", lost, copies)
		}
	}
}

func TestNoStepIsOfferedUntilThreeSeatsHaveSavedItsWitness(t *testing.T) {
	n, firstSilent := newNetwork(t, 1), "certifier-2"
	n.Hook = func(p *simloop.Packet) {
		_, saved := p.Message.(*wire.StepSaved)
		p.Drop = saved && p.From.Name >= firstSilent
	}
	spends := n.offer(n.fresh(5)...)
	if n.Run(3 * time.Second); count(spends, wire.Bound) > 0 {
		t.Fatal("a spend is certified, and only two seats have saved its witness")
	}
	firstSilent = "certifier-3"
	n.expect(wire.Bound, spends)
}

// They answer everything else at once, so only the wait for them shows it.
func TestTwoSeatsThatSaveNoAbsenceProofsDelayFewAcceptances(t *testing.T) {
	n := newNetwork(t, 1)
	n.Hook = func(p *simloop.Packet) {
		m, saved := p.Message.(*wire.Saved)
		if liar := p.From.Name < "certifier-2"; saved && liar {
			p.Drop = m.Absences
		} else if saved {
			p.Delay = 5 * time.Millisecond
		}
	}
	late := 0
	for range 40 {
		spend := n.submit(n.fresh(1)...)[0]
		if n.Run(100 * time.Millisecond); !accepted(spend) {
			late++
			n.await("it is accepted or certified", []*request{spend}, func(q *request) bool { return accepted(q) || answered(q) })
		}
	}
	if late == 0 || late > 2 {
		t.Fatalf("%d acceptances of 40 are late, want one for each liar at most", late)
	}
}
