package shard

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// pauseRounds keeps spends from being certified, so that they wait for their acceptance alone.
func pauseRounds(p *simloop.Packet) {
	if _, offer := p.Message.(*wire.Offer); offer {
		p.Drop = true
	}
}

func is[M any](m any) bool {
	_, ok := m.(*M)
	return ok
}

func countReceipts(m any) (count int) {
	if receipts, ok := m.(*wire.Receipts); ok {
		for entry := range wire.ReceiptsIn(receipts.Data) {
			count += len(entry.Data) / wire.ReceiptSize
		}
	}
	return count
}

func TestNoSpendIsAcceptedUntilEnoughSeatsHaveSavedItsEvidence(t *testing.T) {
	for name, lose := range map[string]func(any) bool{"four seats get the witness": is[wire.SlicePart], "four seats get receipts": is[wire.Receipts]} {
		t.Run(name, func(t *testing.T) {
			n, losing, receipts := newNetwork(t, 1), true, 0
			n.Hook = func(p *simloop.Packet) {
				p.Drop = losing && lose(p.Message) && p.To.Name >= "certifier-4"
				receipts += countReceipts(p.Message)
				pauseRounds(p)
			}
			var spends []*request
			for range 5 {
				spend := n.fresh(1)
				spends = append(spends, n.offer(spend...)...)
				n.Run(100 * time.Millisecond)
				spends = append(spends, n.offer(spend...)...)
			}
			if n.Run(500 * time.Millisecond); slices.ContainsFunc(spends, accepted) {
				t.Fatal("a spend or its duplicate is accepted")
			}
			if lose(new(wire.SlicePart)) && receipts > 0 {
				t.Fatal("a seat has a receipt, which a gateway could take for an acceptance")
			}
			losing = false
			if n.Run(3 * time.Second); slices.ContainsFunc(spends, func(q *request) bool { return !accepted(q) }) {
				t.Fatal("what was lost is not sent again")
			}
		})
	}
}

// Without it, nobody can give a spend its outcome if the shard dies.
func TestABusyLeaderWaitsForThreeSeatsToSyncEachWitnessAndSendsNoOtherProof(t *testing.T) {
	n, receipts, excusing := newNetwork(t, 1), 0, 0
	excused := map[uint64]uint8{}
	n.Hook = func(p *simloop.Packet) {
		receipts += countReceipts(p.Message)
		if part, ok := p.Message.(*wire.SlicePart); ok {
			if before, seen := excused[part.Build]; seen && before != part.Excused || ballot.Seats(part.Excused).Len() > 2 {
				t.Fatalf("a slice excuses the seats %b, after %b", part.Excused, before)
			}
			excused[part.Build], excusing = part.Excused, ballot.Seats(part.Excused).Len()
		}
	}
	var spends []*request
	for wave := range slices.Chunk(n.fresh(20_000), 1000) {
		spends = append(spends, n.submit(wave...)...)
		n.Run(150 * time.Millisecond)
	}
	told := len(slices.DeleteFunc(slices.Clone(n.expect(wire.Bound, spends)), func(q *request) bool { return !accepted(q) }))
	if excusing != 2 || told < len(spends)/2 || receipts < proof.Quorum*told || receipts > proof.CommitteeSize*len(spends) {
		t.Fatalf("%d spends are accepted with %d receipts, and the last slice excuses %d seats", told, receipts, excusing)
	}
}

func TestSeatsWithSlowDisksAreExcusedFromALightSlice(t *testing.T) {
	n := newNetwork(t, 1)
	var excused ballot.Seats
	n.Hook = func(p *simloop.Packet) {
		if part, ok := p.Message.(*wire.SlicePart); ok {
			excused = ballot.Seats(part.Excused)
		}
		if is[wire.Saved](p.Message) && p.From.Name < "certifier-4" {
			p.Delay = 100 * time.Millisecond
		}
	}
	if n.certify(1, 1); excused != 0 {
		t.Fatalf("with nothing known of their disks, the seats %b are excused", excused)
	}
	if n.certify(4, 1); excused.Len() != 2 || excused >= 1<<4 {
		t.Fatalf("the seats %b are excused", excused)
	}
}

// In a busy shard, an acceptance otherwise waits for the schedule.
func TestAClientThatWaitsForItsAcceptanceGetsAStepAtOnce(t *testing.T) {
	n, prompt := newNetwork(t, 1), false
	n.Hook = func(p *simloop.Packet) {
		if submit, ok := p.Message.(*wire.Submit); ok {
			p.Message = &wire.Submit{Tags: submit.Tags, Bulk: submit.Bulk, Prompt: prompt && len(submit.Tags) == 1}
		}
	}
	for _, prompt = range []bool{false, true} {
		n.certify(2, 2000)
		n.expect(wire.Bound, n.submit(n.fresh(2000)...))
		spend := n.submit(n.fresh(1)...)[0]
		if n.Run(200 * time.Millisecond); accepted(spend) != prompt {
			t.Fatalf("it is prompt: %v, and accepted: %v", prompt, accepted(spend))
		}
	}
}

func TestARetryIsAcceptedOnTheEvidenceThatTheSeatsAlreadyHave(t *testing.T) {
	n, toSeats := newNetwork(t, 1), 0
	spends := n.fresh(5)
	n.Hook = pauseRounds
	n.await("they are accepted", n.submit(spends...), accepted)
	n.Hook = func(p *simloop.Packet) {
		pauseRounds(p)
		toSeats += countReceipts(p.Message)
	}
	if n.await("the retries are accepted", n.submit(spends...), accepted); toSeats != 0 {
		t.Fatalf("the seats are sent %d receipts", toSeats)
	}
}

func TestANewLeaderAcceptsWhatItInheritsOnlyOnEvidenceOfItsOwn(t *testing.T) {
	n, losing := newNetwork(t, 1), true
	old, spends := n.leader(0), n.fresh(5)
	n.Hook = func(p *simloop.Packet) {
		p.Drop = losing && is[wire.SlicePart](p.Message)
		pauseRounds(p)
	}
	n.submit(spends...)
	n.Run(100 * time.Millisecond)
	n.Node(old).Kill()
	n.until("there is a new leader", func() bool { return n.leader(0) != "" })
	retries := n.offer(spends...)
	if n.Run(time.Second); slices.ContainsFunc(retries, accepted) {
		t.Fatal("a retry is accepted, and no seat has a witness")
	}
	losing = false
	n.await("the retries are accepted", retries, accepted)
}

// The other seats are slower, so the leader likes the two best.
func TestTwoSeatsThatSaveNothingStopNeitherAcceptancesNorOffers(t *testing.T) {
	for name, withheld := range map[string]func(any) bool{
		"they never answer":             func(m any) bool { return is[wire.Saved](m) || is[wire.Attestation](m) },
		"they answer only for receipts": is[wire.Attestation],
		"they only attest":              is[wire.Saved],
	} {
		t.Run(name, func(t *testing.T) {
			n, paused := newNetwork(t, 1), false
			n.Hook = func(p *simloop.Packet) {
				if liar := strings.HasPrefix(p.From.Name, "certifier") && p.From.Name < roster.CertifierName(2); liar {
					p.Drop = withheld(p.Message)
				} else if is[wire.Saved](p.Message) {
					p.Delay = 5 * time.Millisecond
				}
				if paused {
					pauseRounds(p)
				}
			}
			for range 7 {
				paused = true
				spends := n.submit(n.fresh(1)...)
				if n.Run(2 * time.Second); !accepted(spends[0]) {
					t.Fatal("a spend is not accepted within two seconds")
				}
				paused = false
				n.expect(wire.Bound, spends)
			}
		})
	}
}

// A client takes no expiry that comes in under six rounds' time.
func TestALeaderThatHasVerifiedNoneOfTheLastRoundsPromisesNoShortDeadline(t *testing.T) {
	n, deaf := newNetworkOf(t, simloop.Options{Shards: 2, Replicas: 1, RoundLength: 500 * time.Millisecond}), true
	behindFrom := n.afterRound()
	n.Hook = func(p *simloop.Packet) {
		m := p.Message
		p.Drop = deaf && inShardOne(p.To) && (is[wire.Certified](m) || is[wire.Recent](m) || is[wire.Rounds](m) || is[wire.Latest](m))
	}
	n.until("the leader is five rounds behind", func() bool { return n.round == behindFrom+5 })
	n.Run(50 * time.Millisecond)
	spends := n.submit(n.freshIn(1, 1)...)
	n.await("it is marked", spends, marked)
	deaf = false
	if q := n.expect(wire.Bound, spends)[0]; accepted(q) {
		t.Fatalf("a spend that is sent in round %d is accepted with the deadline %d", behindFrom+5, q.deadline)
	}
}
