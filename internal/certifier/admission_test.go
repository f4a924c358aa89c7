package certifier

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/rosters"
)

// A request stays good until its seat changes hands. Two liars could keep one, have it chosen once
// its process has gone, and then brief nobody: a seat on intact data would be shut out, and the rounds stop.
func TestASeatThatGoesOnUnadmittedLeavesLiarsNoRequestToShutItOutWith(t *testing.T) {
	word := []string{"the count"}
	for name, script := range map[string]func(r *rig){
		"it is the last of a new network to start": func(r *rig) {
			r.data[0].Restore(r.Node(subject), nil)
			r.data[0].Word = word
		},
		"it is one of three that are wiped": func(r *rig) {
			for seat := range 3 {
				r.data[seat].Restore(r.Node(roster.CertifierName(seat)), nil)
			}
			r.Run(5 * time.Second)
			r.data[0].Word = word
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{})
			var kept []roster.Request
			r.Hook = func(p *simloop.Packet) {
				if m, ok := p.Message.(*rosters.Report); ok && m.Request != nil && p.From.Name == subject {
					kept = append(kept, *m.Request)
					p.Drop = true // only the liars get it
				}
			}
			script(r)
			r.Run(time.Second)
			r.Hook = nil
			r.openBallot(9)
			r.prepareAndLock()
			if r.Run(2 * time.Second); !r.subject().seat.intact() {
				t.Fatal("the script is wrong: it is not intact")
			}
			for _, request := range kept {
				if _, err := r.View().Next(r.Network.ID, request); err == nil {
					t.Fatal("its peers have a request that would still shut it out")
				}
			}
		})
	}
}

// A newcomer that takes on a doubt serves that shard only once every replica answers, and hands the doubt to each later one.
func TestOneLiarPutsNoShardInDoubtBesideFiveSoundPeers(t *testing.T) {
	for doubters, want := range map[int]int{1: 0, 2: 1} {
		r := newRig(t, Config{})
		r.Hook = func(p *simloop.Packet) {
			m, ok := p.Clone().(*Knowledge)
			if from, _ := r.Roster.Node(p.From.Name); ok && from.Index >= roster.Seats-doubters {
				p.Message, m.Doubted = m, []uint16{1}
			} else if ok {
				p.Delay = beat
			}
		}
		r.data[0].Restore(r.Node(subject), nil)
		r.Run(3 * time.Second)
		if c := r.subject(); !c.seat.intact() || len(c.doubtedShards()) != want {
			t.Errorf("beside %d peers that claim a doubt, it is intact: %v, and doubts %v", doubters, c.seat.intact(), c.doubtedShards())
		}
	}
}

// The pace spares the rounds. Beside liars that cast no votes, it would keep them paused.
func TestThePaceHoldsNoNewcomerBackWhileRoundsArePaused(t *testing.T) {
	r := newRig(t, Config{})
	for range 3 {
		r.wipe(6, nil)
		r.wantMember("after a wipe")
	}
	for range 2 {
		r.wipe(6, nil)
		r.Run(7 * time.Second)
		r.wantSilence("before the last generation has had its chance")
		r.Run(3 * time.Second)
		r.wantMember("ten seconds after the last round and generation")
	}
}

func TestAVacantSeatIsAdmittedAndCanBeResumedThoughTwoLiarsDenyThatTheyAreIntact(t *testing.T) {
	r := newRig(t, Config{})
	r.Hook = func(p *simloop.Packet) {
		if m, ok := p.Clone().(*Knowledge); ok && (p.From.Name == "certifier-5" || p.From.Name == "certifier-6") {
			p.Message, m.Intact, m.Briefs = m, false, roster.Number{}
		}
	}
	next := r.View().Successor()
	next.Entry().Seats[0].Since = next.Height()
	r.Publish(r.Choose(r.View(), next))
	r.data[0].Restore(r.Node(subject), nil)
	r.Run(time.Second)
	r.data[0].Word = []string{"the count"}
	if r.Run(time.Second); !r.subject().mayVote() {
		t.Fatalf("it does not vote, and its seat is vacant: %v", r.View().Entry().Seats[0].Vacant())
	}
}
