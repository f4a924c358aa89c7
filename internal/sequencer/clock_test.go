package sequencer

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/known"
)

// lead is how far ahead of the true time the newest round is dated.
func (n *net) lead() time.Duration {
	return time.UnixMilli(n.latest().Header.Time).Sub(simloop.Start.Add(n.Elapsed()))
}

func (n *net) wantTrueDates(within time.Duration) {
	n.t.Helper()
	if !n.RunUntil(within, func() bool { return n.lead().Abs() < 50*ms }) {
		n.t.Fatalf("round %d is dated %v off", n.round(), n.lead())
	}
}

func TestWrongClocksAmongTheLastFiveDoNotStopRounds(t *testing.T) {
	for _, offsets := range [][2]time.Duration{
		{-30 * time.Second, 0}, {-6 * time.Second, -time.Hour}, {-time.Hour, time.Hour}, {time.Hour, time.Hour},
	} {
		t.Run(fmt.Sprint(offsets), func(t *testing.T) {
			n := newNet(t, 70, 1, Config{})
			n.wantRounds(2, 2*time.Second)
			n.certifier(5).Crash()
			n.certifier(6).Crash()
			n.certifier(0).ClockOffset, n.certifier(1).ClockOffset = offsets[0], offsets[1]
			n.wantRounds(40, 45*time.Second)
			if attempt := n.sequencer.ballot.Attempt; attempt > 2 || n.lead() > 0 {
				t.Fatalf("in attempt %d, dated %v ahead", attempt, n.lead())
			}
			n.wantAllIn(2 * time.Second)

			n.certifier(5).Restart()
			n.certifier(6).Restart()
			n.wantTrueDates(3 * time.Second)
		})
	}
}

// The liars' clocks are right, so the sequencer cannot see whose votes it needs.
func TestASlowClockAndTwoLiarsDoNotStopRounds(t *testing.T) {
	for _, refuse := range []bool{false, true} {
		t.Run(fmt.Sprint("refuse=", refuse), func(t *testing.T) {
			n := newNet(t, 71, 1, Config{}, func(o *simloop.Options) { o.Undated = true })
			n.certifier(0).ClockOffset = -time.Hour
			n.hook = func(p *simloop.Packet) {
				m, ok := p.Message.(*ballot.PrepareVote)
				if !ok {
					return
				}
				if p.From != n.certifier(5) && p.From != n.certifier(6) {
					p.Delay = 5 * ms // the liars answer first
					return
				}
				p.Message, p.Drop = &ballot.Refusal{Reply: m.Reply, Round: m.Round, Reason: "no"}, !refuse
			}
			n.wantRounds(50, 65*time.Second)
			n.wantAllIn(6 * time.Second)
		})
	}
}

func TestLiarsCannotHoldDatesBackWhileFiveClocksAreRight(t *testing.T) {
	n := newNet(t, 72, 1, Config{})
	n.certifier(5).ClockOffset, n.certifier(6).ClockOffset = -time.Hour, -time.Hour
	n.wantRounds(3, 3*time.Second)
	n.wantTrueDates(time.Second)
	n.hook = drop[ballot.PrepareVote] // an attempt fails, but not for its date
	n.Run(5500 * ms)
	n.hook = nil
	n.wantTrueDates(3 * time.Second)
}

// A mirror takes a round to have been certified after its date, so even a small lead makes its "unspent" out of date.
func TestFourFastClocksDateNoRoundInTheFuture(t *testing.T) {
	for _, fast := range []time.Duration{500 * ms, 4 * time.Second, time.Hour} {
		for down := range 3 {
			n := newNet(t, 73, 1, Config{})
			for seat := range 4 {
				n.certifier(seat).ClockOffset = fast
			}
			for seat := range down {
				n.certifier(5 + seat).Crash()
			}
			for range 20 {
				n.wantRounds(1, 6*time.Second)
				if n.lead() > 0 {
					t.Fatalf("with clocks %v fast and %d seats down, round %d is dated %v ahead", fast, down, n.round(), n.lead())
				}
			}
		}
	}
}

func TestOpenDatesComeBackOnceFiveFastClocksAreMended(t *testing.T) {
	n := newNet(t, 75, 1, Config{})
	for _, offset := range []time.Duration{400 * 24 * time.Hour, 0} {
		for seat := range proof.Quorum {
			n.certifier(seat).ClockOffset = offset
		}
		n.wantRounds(10, 20*time.Second)
	}
	known.Check(t, n.lead() <= 0, "every clock is right, and round %d is dated %v ahead", n.round(), n.lead())
}

// A header is never dated before its parent, so it is that date which the voters hold a term to.
func TestALiarsTermFailsNoAttemptWhenTheClocksFallBehindTheLastDate(t *testing.T) {
	n := newNet(t, 74, 2, Config{})
	n.wantRounds(2, 2*time.Second)
	term := uint64(n.latest().Header.Time)
	n.hook = func(p *simloop.Packet) {
		if m, ok := p.Clone().(*wire.Offer); ok && p.From == n.shards[1].node {
			span, _ := n.latest().Cut.Of(1)
			m.Parent, m.Cut = span.Position, proof.Position{Term: term, Index: span.Index}
			m.Added, m.Roots, m.Votes, m.Final = 0, nil, nil, true
			p.Message = n.shards[1].sign(m)
		}
	}
	n.wantRounds(2, 3*time.Second)
	if span, _ := n.latest().Cut.Of(1); span.Term != term {
		t.Fatalf("the liar's cut is %+v", span)
	}
	for seat := range proof.CommitteeSize {
		n.certifier(seat).ClockOffset = -time.Minute
	}
	term += 100_000
	n.wantRounds(8, 10*time.Second)
	if attempt := n.sequencer.ballot.Attempt; attempt > 2 { // the jump itself may cost one
		t.Fatalf("in attempt %d", attempt)
	}
}
