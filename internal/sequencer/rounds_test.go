package sequencer

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

const ms = time.Millisecond

func TestRoundsCloseOnASteadyGridStartingAtOnce(t *testing.T) {
	n := newNet(t, 1, 1, Config{})
	n.wantRounds(1, 100*ms)
	n.shards[0].buildTime = func(int) time.Duration { return n.Draw(simloop.Span{Max: 600 * ms}) }
	n.wantRounds(15, 16*time.Second)
	for round := uint64(3); round <= n.round(); round++ {
		if drift := n.closed[round] - n.closed[2] - time.Duration(round-2)*time.Second; drift.Abs() > 2*ms {
			t.Fatalf("round %d closed %v off the grid", round, drift)
		}
	}
	n.wantAllIn(3 * time.Second)
	n.wantRounds(2, 3*time.Second) // idle rounds are certified too
}

func TestANewSequencerClosesItsSecondRoundAfterHalfARound(t *testing.T) {
	n := newNet(t, 1, 1, Config{})
	n.wantRounds(3, 3*time.Second)
	n.Run(100 * ms)
	n.lag = func() int { return 0 }
	n.elect()
	first := n.round() + 1
	n.wantRounds(3, 2*time.Second)
	for i, want := range []time.Duration{500 * ms, time.Second} {
		round := first + uint64(i)
		if gap := n.closed[round+1] - n.closed[round]; (gap - want).Abs() > 50*ms {
			t.Fatalf("round %d closed %v after the one before, want %v", round+1, gap, want)
		}
	}
}

func TestCertifyDelayHoldsCertificatesButNotRounds(t *testing.T) {
	for _, delay := range []time.Duration{1500 * ms, 2900 * ms} {
		n := newNet(t, 2, 1, Config{CertifyDelay: delay})
		n.hook = func(p *simloop.Packet) {
			if m, ok := p.Message.(*ballot.CommitVote); ok && n.Elapsed() < n.closed[m.Round]+delay-2*ms {
				t.Fatalf("round %d had a commit vote before the delay was up", m.Round)
			}
		}
		n.wantRounds(10, 9*time.Second+delay+100*ms)
		if wait := n.wait(10); wait > delay+20*ms || n.sequencer.ballot.Attempt != 1 {
			t.Fatalf("delay %v: waited %v, in attempt %d", delay, wait, n.sequencer.ballot.Attempt)
		}
	}
}

func TestADelayBeyondTheTimeoutStillCertifies(t *testing.T) {
	n := newNet(t, 3, 1, Config{CertifyDelay: 6 * time.Second})
	n.wantRounds(4, 13*time.Second)
}

func TestAFailedAttemptDropsTwoSpeculativeRoundsAndLosesNothing(t *testing.T) {
	n := newNet(t, 4, 1, Config{})
	n.wantRounds(2, 2*time.Second)
	n.hook = drop[ballot.PrepareVote]
	n.wantPause(4500 * ms)
	closes := n.shards[0].closes
	if last := closes[len(closes)-1]; last.Round() != 5 || len(last.Cuts) != 3 {
		t.Fatalf("the newest close is of round %d on %d cuts, want two speculative rounds", last.Round(), len(last.Cuts))
	}
	n.hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*ballot.PrepareVote); ok && m.Ballot.Attempt == 1 {
			p.Drop = true
		}
	}
	n.wantRounds(1, time.Second)
	if round := n.latest(); round.Certificate.Attempt != 2 || round.Cut[0].Index != uint64(len(n.shards[0].log)) {
		t.Fatalf("round 3 is of attempt %d and ends at entry %d, want all the dropped rounds' entries in attempt 2",
			round.Certificate.Attempt, round.Cut[0].Index)
	}
	n.wantAllIn(2 * time.Second)
}

func TestASlowCertificationKeepsItsSpeculativeRounds(t *testing.T) {
	n := newNet(t, 5, 1, Config{})
	n.wantRounds(1, time.Second)
	n.hook = func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *ballot.PrepareVote, *ballot.CommitVote:
			p.Delay = 1400 * ms
		}
	}
	n.wantRounds(8, 11*time.Second)
	if attempt := n.sequencer.ballot.Attempt; attempt != 1 {
		t.Fatalf("in attempt %d", attempt)
	}
}

func TestPreparedRoundsSurviveAFailedAttempt(t *testing.T) {
	n := newNet(t, 6, 1, Config{})
	n.wantRounds(2, 2*time.Second)
	n.hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*ballot.CommitVote); ok && m.Ballot.Attempt == 1 {
			p.Drop = true
		}
	}
	first := untilSent[ballot.Commit](n).Prepared.Block.Header
	n.wantRounds(3, 5*time.Second)
	if n.rounds[3].Header != first || n.rounds[5].Certificate.Attempt != 2 {
		t.Fatal("the new ballot did not certify the locked rounds")
	}
}

func TestTwoCertifiersDownCostNothingAndThreePauseRounds(t *testing.T) {
	n := newNet(t, 8, 1, Config{})
	n.wantRounds(2, 2*time.Second)
	n.certifier(0).Crash()
	n.certifier(3).Pause()
	n.wantRounds(3, 4*time.Second)
	if n.wait(5) > n.wait(2)+10*ms {
		t.Fatalf("a round took %v with two down, and %v with none", n.wait(5), n.wait(2))
	}
	n.certifier(6).Crash()
	n.wantPause(20 * time.Second)
	n.certifier(0).Restart()
	n.wantRounds(1, time.Second)
	n.wantAllIn(2 * time.Second)
}

func TestAnyFiveResumeAfterAllLosePower(t *testing.T) {
	n := newNet(t, 9, 1, Config{})
	n.wantRounds(2, 2*time.Second)
	untilSent[ballot.CommitVote](n)
	for _, node := range n.Nodes() {
		node.Crash()
	}
	n.Node("aggregator-0-2").Restart()
	n.elect()
	for _, seat := range []int{1, 2, 4, 5} {
		n.certifier(seat).Restart()
	}
	n.wantPause(3 * time.Second)
	n.certifier(6).Restart()
	n.wantRounds(2, 1500*ms)
	n.wantAllIn(2 * time.Second)
}

// A version in which a restarted certifier sat out the present ballot stalled here.
func TestARollingRestartNeedsNoNewBallot(t *testing.T) {
	n := newNet(t, 10, 1, Config{})
	for seat := range proof.CommitteeSize {
		n.wantRounds(1, 1200*ms)
		n.certifier(seat).Restart()
	}
	n.wantAllIn(2 * time.Second)
	if attempt := n.sequencer.ballot.Attempt; attempt != 1 {
		t.Fatalf("in attempt %d", attempt)
	}
}

func TestGarbageFromTwoCertifiersChangesNothing(t *testing.T) {
	n := newNet(t, 11, 1, Config{})
	n.hook = func(p *simloop.Packet) {
		if p.From != n.certifier(0) && p.From != n.certifier(1) {
			if _, vote := p.Message.(*ballot.PrepareVote); vote {
				p.Delay = 5 * ms // the liars always answer first
			}
			return
		}
		switch m := p.Clone().(type) {
		case *ballot.Promised:
			p.Message = &ballot.Refusal{Reply: m.Reply, Beaten: &ballot.Open{Ballot: proof.Ballot{Term: 1, Attempt: 1 << 40}}}
		case *ballot.PrepareVote:
			m.Signature[5]++
			m.Clock += 3600_000
			p.Message = m
		case *ballot.CommitVote:
			p.Message = &ballot.Refusal{Reply: m.Reply, Reason: "no"}
		}
	}
	n.wantRounds(5, 4200*ms)
	if attempt := n.sequencer.ballot.Attempt; attempt != 1 {
		t.Fatalf("in attempt %d", attempt)
	}
}

func TestHeadersAreDatedByTheCertifiersClocksAndNeverGoBack(t *testing.T) {
	n := newNet(t, 12, 1, Config{})
	n.leader.ClockOffset = -time.Hour
	n.certifier(0).ClockOffset, n.certifier(1).ClockOffset = time.Hour, 24*time.Hour
	n.wantRounds(3, 3*time.Second)
	if off := time.UnixMilli(n.latest().Header.Time).Sub(simloop.Start.Add(n.Elapsed())); off.Abs() > 50*ms {
		t.Fatalf("the header is %v off", off)
	}
	for seat := range proof.CommitteeSize {
		n.certifier(seat).ClockOffset = -time.Minute
	}
	n.wantRounds(3, 4*time.Second)
}

func TestThreeRefusalsEndAnAttemptEarly(t *testing.T) {
	n := newNet(t, 13, 1, Config{})
	n.wantRounds(1, time.Second)
	for seat := range proof.CommitteeSize {
		n.certifier(seat).ClockOffset = -time.Minute // the next header looks far ahead to them
	}
	untilSent[ballot.Refusal](n)
	n.wantRounds(1, 200*ms)
}

func TestASequencerOutbidsItsOwnForgottenBallots(t *testing.T) {
	n := newNet(t, 14, 1, Config{})
	n.hook = drop[wire.Offer]
	n.wantPause(12 * time.Second)
	n.hook = nil
	n.leader.Restart()
	n.candidates[n.leader.Name].stand() // in the same term, as it has not read its disk
	n.shards[0].env = n.leader.Env
	n.wantRounds(1, 300*ms)
}

func TestAStoppedSequencerSendsNothing(t *testing.T) {
	n := newNet(t, 15, 1, Config{})
	untilSent[ballot.Prepare](n)
	n.sequencer.Stop()
	n.shards[0].loaded = false
	n.hook = func(p *simloop.Packet) {
		if p.From == n.leader {
			t.Fatalf("it sent %T", p.Message)
		}
	}
	n.wantPause(10 * time.Second)
}

// Each ballot takes up the prepared round, and fails while it is still choosing its base.
func TestRoundsResumeAfterALongRunOfFailedAttempts(t *testing.T) {
	failing := false
	n := newNet(t, 1, 2, Config{CertifyDelay: 1500 * time.Millisecond, FailAttempt: func() bool { return failing }})
	n.wantRounds(3, 10*time.Second)
	failing = true
	n.Run(2 * time.Second)
	n.wantPause(30 * time.Second)
	if attempt := n.sequencer.ballot.Attempt; attempt < 20 {
		t.Fatalf("only %d attempts were made", attempt)
	}
	failing = false
	n.wantAllIn(10 * time.Second)
}
