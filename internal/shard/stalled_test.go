package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/certifier/check"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// The liars answer all but the ballots, so the leader seems to reach six seats, and has four votes.
func TestASequencerThatCertifiesNothingGivesUpTheLead(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(1, 10)
	cutOff := n.leader(0)
	n.Hook = func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *ballot.Promised, *ballot.PrepareVote, *ballot.LockVote, *ballot.CommitVote:
			p.Drop = p.From.Name >= "certifier-5"
		}
		p.Drop = p.Drop || p.From.Name == "certifier-4" && p.To.Name == cutOff || p.From.Name == cutOff && p.To.Name == "certifier-4"
	}
	stalled := n.round
	if !n.RunUntil(10*time.Second, func() bool { return n.round > stalled+1 }) {
		t.Fatalf("no round is certified, and %s leads", n.leader(0))
	}
	n.until("every shard takes spends", n.open)
	n.certify(30, 10)
}

// A certifier whose disk hangs answers probes, and notes no mark.
func TestALeaderWithFourMarksYieldsToOneThatReachesAFifthSeat(t *testing.T) {
	n := newNetwork(t, 2)
	cutOff := n.leader(1)
	n.Node("certifier-0").Kill()
	n.Hook = func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *fence.Noted, *fence.Granted:
			p.Drop = p.From.Name == "certifier-1"
		}
		p.Drop = p.Drop || p.From.Name == "certifier-2" && p.To.Name == cutOff || p.From.Name == cutOff && p.To.Name == "certifier-2"
	}
	n.Run(2 * time.Second)
	if !n.RunUntil(8*time.Second, n.open) {
		t.Fatalf("%s leads, and takes no spends", n.leader(1))
	}
}

func TestACertifierThatTheSequencerCannotReachKeepsUpWithTheRounds(t *testing.T) {
	n := newNetworkOf(t, simloop.Options{Shards: 1, Replicas: 1})
	n.Hook = func(p *simloop.Packet) {
		p.Drop = p.To.Name == "certifier-2" && p.From.Name == roster.AggregatorName(0, 0)
	}
	n.Run(30 * time.Second)
	// Its checkers' licences end a fixed number of rounds after its newest.
	if has := n.Node("certifier-2").Handler.(*certifier.Certifier).Status().Round; has+10 < n.round {
		t.Fatalf("it is at round %d of %d", has, n.round)
	}
}

func TestACertifierThatHearsNobodyIsNotReady(t *testing.T) {
	n := newNetwork(t, 1)
	ready := func(name string) bool { return n.Node(name).Handler.(*certifier.Certifier).Status().Ready }
	n.Hook = func(p *simloop.Packet) { p.Drop = p.To.Name >= "certifier-4" && p.To.Name <= "certifier-6" }
	n.Run(10 * time.Second)
	if ready("certifier-6") || !ready("certifier-0") {
		t.Fatalf("in a pause, one that is cut off is ready: %t, and one that is not: %t", ready("certifier-6"), ready("certifier-0"))
	}
	n.Hook = nil
	if !n.RunUntil(time.Second, func() bool { return ready("certifier-6") }) {
		t.Fatal("it stays unready once it is in touch")
	}
}

// Every replica reaches the same seats, so no other would get more votes.
func TestASequencerKeepsTheLeadWhileThreeSeatsGiveNobodyAVote(t *testing.T) {
	n := newNetwork(t, 1)
	leader := n.replica(n.leader(0))
	term := leader.elected
	n.Hook = func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *ballot.Promised, *ballot.PrepareVote, *ballot.LockVote, *ballot.CommitVote:
			p.Drop = p.From.Name >= "certifier-4"
		}
	}
	n.Run(40 * time.Second)
	if leader.elected != term {
		t.Fatal("the lead has moved")
	}
}

// Two certifiers cast no vote, and the link to a third fills up: its answers keep coming, ever later.
func TestASequencerWhoseFifthVoteIsFarTooLateGivesUpTheLead(t *testing.T) {
	n := newNetwork(t, 1)
	slow, began := n.leader(0), n.Elapsed()
	n.Hook = func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *ballot.Promised, *ballot.PrepareVote, *ballot.LockVote, *ballot.CommitVote:
			p.Drop = p.From.Name >= "certifier-5"
		}
		if p.From.Name == "certifier-4" && p.To.Name == slow || p.From.Name == slow && p.To.Name == "certifier-4" {
			p.Delay = min((n.Elapsed()-began)/3, 3*time.Second)
		}
	}
	n.Run(20 * time.Second)
	before := n.round
	if n.Run(10 * time.Second); n.round < before+8 {
		t.Fatalf("%d rounds in 10 s, and %s leads", n.round-before, n.leader(0))
	}
}

func TestSpendsAreRefusedAsSoonAsAThirdCertifierIsKilled(t *testing.T) {
	n := newNetwork(t, 1)
	for seat := range 2 {
		n.Node(roster.CertifierName(seat)).Kill()
	}
	n.certify(2, 5)
	n.Node("certifier-2").Kill()
	n.Run(50 * time.Millisecond)
	spends := n.submit(n.fresh(5)...)
	n.Run(time.Second)
	n.Node("certifier-2").Restart()
	if q := n.expect(wire.Refused, spends)[0]; q.reason != wire.NoQuorum {
		t.Fatalf("refused for reason %d", q.reason)
	}
	n.until("every shard takes spends", n.open)
	n.certify(1, 5)
}

// loseThreeSeats has three certifiers fall silent, and submits spends a while later. No connection breaks, so only time shows the loss.
func (n *network) loseThreeSeats(before time.Duration) []*request {
	n.Hook = func(p *simloop.Packet) { p.Drop = p.From.Name >= "certifier-4" && p.From.Name <= "certifier-6" }
	n.Run(before)
	return n.submit(n.fresh(5)...)
}

func TestSpendsAreRefusedAsSoonAsAThirdCertifierFallsSilent(t *testing.T) {
	n := newNetwork(t, 1)
	spends := n.loseThreeSeats(300 * time.Millisecond)
	if n.Run(3 * time.Second); count(spends, wire.Refused) != len(spends) || spends[0].reason != wire.NoQuorum {
		t.Fatalf("the answer is of kind %d, for reason %d", spends[0].kind, spends[0].reason)
	}
}

func TestFarCertifiersAreNotOverdueOnceTwoNearOnesAreSilent(t *testing.T) {
	n := newNetwork(t, 1)
	silent, logged := false, false
	n.Hook = func(p *simloop.Packet) {
		if _, ahead := p.Message.(*wire.Ahead); ahead {
			logged = true
		}
		switch p.From.Name {
		case "certifier-0", "certifier-1":
			p.Drop = silent
		case "certifier-5", "certifier-6":
			p.Delay = 400 * time.Millisecond
		}
	}
	n.Run(2 * time.Second)
	silent = true
	n.Run(3 * time.Second)
	for range 40 {
		n.Run(80 * time.Millisecond) // so that the shard stays quiet, and no spend waits for a beat
		logged = false
		n.submit(n.fresh(1)...)
		if n.Run(30 * time.Millisecond); !logged {
			t.Fatal("a spend waits for a far seat whose answers are on time")
		}
	}
}

func TestAShortSilenceOfThreeCertifiersRefusesNothing(t *testing.T) {
	n := newNetwork(t, 1)
	spends := n.loseThreeSeats(300 * time.Millisecond)
	n.Run(700 * time.Millisecond)
	n.Hook = nil
	n.expect(wire.Bound, spends)
}

func TestSpendsAreRefusedBeforeASilentCertifiersAnswerIsOverdue(t *testing.T) {
	for _, after := range []time.Duration{0, 50 * time.Millisecond} {
		n := newNetwork(t, 1)
		spends := n.loseThreeSeats(after)
		if n.Run(3 * time.Second); count(spends, wire.Refused) != len(spends) {
			t.Fatalf("a spend that came %v later is not refused", after)
		}
	}
}

// The seats are far, so the spend is logged. The newcomer makes a fifth mark, but would not make a fifth vote.
func TestNoSpendIsAcceptedJustAfterAThirdCertifierFallsSilentInAReplacement(t *testing.T) {
	n := newNetwork(t, 1)
	n.Latency = simloop.Span{Min: 15 * time.Millisecond, Max: 15 * time.Millisecond}
	for _, seat := range n.Roster.Certifiers() { // nobody approves the newcomer, so the old committee sits on
		n.Node(seat.Name).Boot = func(env loop.Env) (loop.Handler, error) {
			return certifier.Start(env, certifier.Config{Check: check.Config{Workers: 2}, Approved: func(uint32, proof.Committee) bool { return false }})
		}
		n.Node(seat.Name).Restart()
		n.Run(time.Second)
	}
	newcomer := n.Node("certifier-0")
	newcomer.Kill()
	newcomer.Key, newcomer.Disk = n.Rekey(newcomer.Name), disk.NewMem()
	newcomer.Restart()
	n.Node("certifier-1").Kill()
	n.Run(5 * time.Second)
	n.await("five sitting certifiers have it accepted", n.submit(n.fresh(1)...), accepted)

	marked := n.replica(n.leader(0)).log.Marked().Index
	n.Node("certifier-2").Crash()
	n.Run(20 * time.Millisecond)
	spend := n.submit(n.fresh(1)...)[0]
	if n.Run(3 * time.Second); n.replica(n.leader(0)).log.Marked().Index == marked {
		t.Fatal("the spend is not marked, so this shows nothing")
	}
	if accepted(spend) {
		t.Fatal("it is called accepted, though only four certifiers could vote when it came")
	}
}
