package certifier

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier/check"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardtest"
	"keelstone.example/keelstone/proof"
)

// dueNote is a mark of shard 1, whose first entry must be in the first round.
func (r *rig) dueNote(term uint64) *fence.Note {
	note := shardtest.Note(r.World, fence.SignClaim(r.Network.ID, r.Keys[shard1], 1, term, 0, 0), 1)
	note.Sent, note.KnowsDues, note.Dues = r.Elapsed(), true, fence.Dues{{Round: 1, Index: 1}}
	return note
}

// heldFor waits for shard 1, offers an empty first round again and again, and returns how long that gets no vote.
func (r *rig) heldFor(limit time.Duration, meanwhile func()) time.Duration {
	began, empty := r.Elapsed(), r.child(0)
	for r.Elapsed()-began < limit {
		meanwhile()
		r.send(sequencer, &ballot.Wait{Open: r.open, Round: 1, Cut: empty.Cut}, r.prepareOf(empty))
		if len(take[ballot.PrepareVote](r)) > 0 {
			break
		}
		r.wantRefusal("would expire spends of shard 1")
		r.Run(200 * time.Millisecond)
	}
	return (r.Elapsed() - began).Truncate(time.Second)
}

func TestASequencerCannotLeaveOutAShardWhoseSpendsAreDue(t *testing.T) {
	r := newRig(t, Config{})
	for range 60 {
		r.Run(time.Second)
		r.send(shard1, r.dueNote(1))
		r.prepare(r.child(0))
		r.wantRefusal("would expire spends of shard 1")
	}

	unready := r.dueNote(2) // a new leader, which has yet to read its log
	unready.KnowsDues, unready.Dues = false, nil
	r.send(shard1, unready)
	r.prepare(r.child(0))
	r.wantRefusal("would expire spends of shard 1")

	block := r.child(0)
	block.Cut[1].Position = proof.Position{Term: 1, Index: 1}
	block = r.base.Block.Child(block.Header.Time, block.Cut, block.Roots, block.Header.Leaves, nil)
	r.prepare(block)
	r.wantVote(block)
}

func TestAHoldEndsWhenItsShardFallsSilent(t *testing.T) {
	r := newRig(t, Config{})
	r.send(shard1, r.dueNote(1))
	if held := r.heldFor(time.Minute, func() {}); held != 5*time.Second {
		t.Fatalf("held for %v", held)
	}
}

func TestOnlyTimeInWhichARoundWaitsForAShardUsesUpItsAllowance(t *testing.T) {
	r := newRig(t, Config{})
	mark := func() { r.send(shard1, r.dueNote(1)) }
	met := append(proof.Cut{}, r.Genesis.Cut...)
	met[1].Index = 1
	for range 150 { // the round waits for some other shard
		mark()
		r.send(sequencer, &ballot.Wait{Open: r.open, Round: 1, Cut: met})
		if holds := want[ballot.Waited](r).Holds; len(holds) != 1 || !holds[0].Bars(1, r.Genesis.Cut) || holds[0].Bars(1, met) {
			t.Fatalf("it holds %v", holds)
		}
		r.Run(200 * time.Millisecond)
	}
	if held := r.heldFor(time.Minute, mark); held != 20*time.Second {
		t.Fatalf("held for %v", held)
	}
}

func TestASeatThatCannotAttestHoldsARoundForAsLongAsThatLasts(t *testing.T) {
	for name, report := range map[string]*check.Report{"its checker is down": nil, "its checker's disk hangs": {Key: proof.PublicKey{1}, Stalled: []uint16{1}}} {
		t.Run(name, func(t *testing.T) {
			checker := roster.CheckerName(0, 0)
			r := newRig(t, Config{Checkers: func() map[string]proof.PublicKey { return map[string]proof.PublicKey{checker: {1}} }})
			r.AddStub(r.AddChecker(0).Name, func(roster.Node, any) {})
			r.Run(time.Second)
			held := r.heldFor(time.Minute, func() {
				r.send(shard1, r.dueNote(1))
				if report != nil {
					r.send(checker, report)
				}
			})
			if held < time.Minute {
				t.Fatalf("held for only %v", held)
			}
		})
	}
}

func TestAStartingCertifierHoldsTheRoundUntilItKnowsTheDues(t *testing.T) {
	for name, noted := range map[string]int{"it noted the mark": 0, "only a peer did": 1} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{})
			for seat := noted; seat < proof.CommitteeSize; seat++ {
				r.Node(shard1).Env.Send(roster.CertifierName(seat), r.dueNote(1))
			}
			r.Run(beat)
			restart := func() {
				r.Node(subject).Kill()
				r.Node(subject).Restart()
				r.Run(300 * time.Millisecond)
			}
			restart()
			if held := r.heldFor(time.Minute, func() {}); held != 4*time.Second {
				t.Fatalf("a silent shard held it for %v more, want what is left of 5 s", held)
			}

			restart()
			r.openBallot(2)
			nothingDue := r.dueNote(1)
			nothingDue.Dues = nil
			if held := r.heldFor(time.Minute, func() { r.send(shard1, nothingDue) }); held != 0 {
				t.Fatalf("a shard with nothing due held it for %v", held)
			}
		})
	}
}

// Shard 1 has an uncertified entry. The peers hear shard 0, so they are in touch.
func TestAStartingCertifierWaitsForNoShardThatItsPeersDoNotHear(t *testing.T) {
	for name, c := range map[string]struct {
		hearing  int  // how many of its peers still hear shard 1
		electing bool // the shard asks for a term after the start
		want     time.Duration
	}{"dead": {0, false, 0}, "heard by three": {3, false, 4 * time.Second}, "electing": {0, true, 5 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{})
			note := func(from string, m *fence.Note, certifiers []roster.Node) {
				loop.Broadcast(r.Node(from).Env, certifiers, m)
				r.Run(beat)
			}
			note(shard1, r.dueNote(1), r.Roster.Certifiers())
			r.Run(10 * time.Second)
			note(shard1, r.dueNote(1), r.Roster.Certifiers()[1:1+c.hearing])
			note(sequencer, shardtest.Note(r.World, fence.SignClaim(r.Network.ID, r.Keys[sequencer], 0, 1, 0, 0), 1), r.Roster.Certifiers()[1:])
			r.Node(subject).Kill()
			r.Node(subject).Restart()
			r.Run(300 * time.Millisecond)
			nothingDue := shardtest.Note(r.World, fence.SignClaim(r.Network.ID, r.Keys[sequencer], 0, 1, 0, 0), 1)
			nothingDue.KnowsDues = true
			r.send(sequencer, nothingDue)
			if c.electing {
				r.send(shard1, &fence.Ask{Claim: fence.SignClaim(r.Network.ID, r.Keys[shard1], 1, 2, 0, 0)})
			}
			if held := r.heldFor(time.Minute, func() {}); held != c.want {
				t.Fatalf("held for %v, want %v", held, c.want)
			}
		})
	}
}

func TestACertifierThatWasCutOffDoesNotTakeAShardForDown(t *testing.T) {
	r := newRig(t, Config{})
	r.send(shard1, r.dueNote(1))
	r.Run(time.Minute)
	if held := r.heldFor(time.Minute, func() {}); held != 5*time.Second {
		t.Fatalf("held for %v", held)
	}
}
