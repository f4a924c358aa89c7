package fence

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/proof"
)

// asker is a replica that wants five answers: grants of a claim, or notes of a mark.
type asker struct {
	*committee
	reaches []int // the seats that get its requests
	ask     func()
	hasFive func() bool
}

// forBothQuorums runs a test with a candidate that knows the seats' vectors, and with such a leader.
func forBothQuorums(t *testing.T, test func(*testing.T, *asker)) {
	for _, leads := range []bool{false, true} {
		c := newCommittee(t, 1)
		a, claim, vectors := &asker{committee: c}, c.claim(1, 0, 1), new(Vectors)
		env := c.Node(claim.Owner()).Env
		for seat, r := range c.registries {
			vectors.See(seat, r.Vector(), 0, env.Elapsed())
		}
		c.Hook = func(p *simloop.Packet) {
			to, _ := c.Roster.Node(p.To.Name)
			p.Drop = to.Role == roster.Certifier && !slices.Contains(a.reaches, to.Index)
		}
		if leads {
			m := NewMarker(env, claim, vectors)
			m.Acknowledge(c.ack(claim, 1, 7))
			a.ask, a.hasFive = func() { m.Commit(7, proof.Hash{1}); m.Tick() }, func() bool { return m.Marked() == 7 }
			c.hear = func(from roster.Node, n any) { m.Add(from, n.(*Noted)) }
			t.Run("notes", func(t *testing.T) { test(t, a) })
			continue
		}
		candidacy := NewCandidacy(env, claim, vectors)
		a.ask, a.hasFive = candidacy.Ask, func() bool { return candidacy.Mandate(reaching(proof.Position{})) != nil }
		c.hear = func(from roster.Node, g any) { candidacy.Add(from, g.(*Granted)) }
		t.Run("grants", func(t *testing.T) { test(t, a) })
	}
}

func (a *asker) askOf(seats ...int) {
	a.reaches = seats
	a.ask()
	a.Run(2 * retryAfter)
}

func TestAnAnswerDoesNotCountWithThoseOfPeersThatItsSeatHasSinceCaughtUpFrom(t *testing.T) {
	for name, between := range map[string]func(*asker){
		"the peer runs on":  func(*asker) {},
		"the peer restarts": func(a *asker) { a.seat(3).Restart() },
	} {
		t.Run(name, func(t *testing.T) {
			forBothQuorums(t, func(t *testing.T, a *asker) {
				a.askOf(0, 1, 2, 4)
				a.registries[3].Briefing(0, 99)
				between(a)
				if a.askOf(1, 2, 3, 4); a.hasFive() {
					t.Fatal("seat 0 counts, and may have forgotten its answer")
				}
				if a.askOf(0, 1, 2, 3, 4); !a.hasFive() {
					t.Fatal("seat 0 has answered again, and does not count")
				}
			})
		})
	}
}

func TestTwoSeatsThatKeepCatchingUpDelayNoQuorumOfTheOthers(t *testing.T) {
	forBothQuorums(t, func(t *testing.T, a *asker) {
		for seat := range roster.Seats {
			for _, r := range a.registries {
				r.Briefing(0, uint64(seat)+1)
				r.Briefing(1, uint64(seat)+1)
			}
			for peer := range roster.Seats {
				a.registries[0].Briefing(peer, uint64(seat)+1)
			}
			a.askOf(seat)
		}
		if !a.hasFive() {
			t.Fatal("five honest seats have each answered once, and do not count")
		}
	})
}

func TestFiveAnswersThatDoNotCountTogetherAreAskedForAgainAtOnce(t *testing.T) {
	forBothQuorums(t, func(t *testing.T, a *asker) {
		a.Run(time.Millisecond)
		a.seat(3).Restart()
		if a.askOf(0, 1, 2, 3, 4); !a.hasFive() {
			t.Fatal("it waits for its next tick")
		}
	})
}
