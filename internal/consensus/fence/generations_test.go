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

// forBothQuorums runs a test with a candidate, and with a leader.
func forBothQuorums(t *testing.T, test func(*testing.T, *asker)) {
	for _, leads := range []bool{false, true} {
		c := newCommittee(t, 1)
		a, claim := &asker{committee: c}, c.claim(1, 0, 1)
		env := c.Node(claim.Owner()).Env
		for seat := range roster.Seats {
			c.seat(seat).View = c.View()
		}
		c.Hook = func(p *simloop.Packet) {
			to, _ := c.Roster.Node(p.To.Name)
			p.Drop = to.Role == roster.Certifier && !slices.Contains(a.reaches, to.Index)
		}
		if leads {
			m := newMarker(env, claim, 7)
			m.Acknowledge(c.ack(claim, 1, 7))
			a.ask, a.hasFive = func() { m.Commit(7); m.Tick() }, func() bool { return m.Marked() == 7 }
			c.hear = func(from roster.Node, n any) { m.Add(from, n.(*Noted)) }
			t.Run("notes", func(t *testing.T) { test(t, a) })
			continue
		}
		candidacy := NewCandidacy(env, claim)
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

// install has some seats install an entry that admits a new process to seat 0.
func (a *asker) install(seats ...int) {
	next := a.seat(seats[0]).View.Successor()
	next.Entry().Seats[0].Incarnation = roster.Incarnation{Since: next.Height(), Number: roster.Number{1}}
	for _, seat := range seats {
		a.seat(seat).View = next
	}
}

func TestAnAnswerDoesNotCountWithThoseOfPeersThatItsSeatHasSinceCaughtUpFrom(t *testing.T) {
	for name, between := range map[string]func(*asker){
		"the peer runs on":  func(*asker) {},
		"the peer restarts": func(a *asker) { a.seat(3).Restart() },
	} {
		t.Run(name, func(t *testing.T) {
			forBothQuorums(t, func(t *testing.T, a *asker) {
				a.askOf(0, 1, 2, 4)
				a.install(0, 1, 2, 3, 4, 5, 6)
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

func TestTwoSeatsThatKeepNamingLaterGenerationsDelayNoQuorumOfTheOthers(t *testing.T) {
	forBothQuorums(t, func(t *testing.T, a *asker) {
		for seat := 2; seat < roster.Seats; seat++ {
			a.install(0, 1)
			a.askOf(0, 1, seat)
		}
		if !a.hasFive() {
			t.Fatal("five honest seats have each answered once, and do not count")
		}
	})
}

func TestFiveAnswersThatDoNotCountTogetherAreAskedForAgainAtOnce(t *testing.T) {
	forBothQuorums(t, func(t *testing.T, a *asker) {
		a.install(1, 2, 3, 4)
		reach := a.Hook
		a.Hook = func(p *simloop.Packet) {
			if reach(p); p.From == a.seat(0) {
				p.From.View = a.seat(1).View
			}
		}
		if a.askOf(0, 1, 2, 3, 4); !a.hasFive() {
			t.Fatal("it waits for its next tick")
		}
	})
}

func TestAMandateVerifiesOnlyInTheGenerationOfItsGrants(t *testing.T) {
	c := newCommittee(t, 1)
	claim := c.claim(1, 0, 1)
	candidacy := NewCandidacy(c.Node(claim.Owner()).Env, claim)
	c.hear = func(from roster.Node, g any) { candidacy.Add(from, g.(*Granted)) }
	candidacy.Ask()
	c.Run(time.Second)
	mandate := candidacy.Mandate(reaching(proof.Position{}))
	if err := mandate.Verify(c.Network.ID, c.Roster, proof.Position{}); err != nil {
		t.Fatal(err)
	}
	if mandate.Generation++; mandate.Verify(c.Network.ID, c.Roster, proof.Position{}) == nil {
		t.Fatal("grants of one generation pass for another's")
	}
}

// Beside one liar, seat 0's earlier process would make a fourth, while its successor agrees to a restart with the other three and the liar.
func TestALeaderIsIrreplaceableOnlyOnAnswersOfOneGeneration(t *testing.T) {
	c := newCommittee(t, 1)
	claim, seats := c.claim(1, 0, 1), c.Roster.Certifiers()
	marker := newMarker(c.Node(claim.Owner()).Env, claim, 1)
	for seat, generation := range []uint64{0, 2, 2, 2} {
		marker.AddHeard(seats[seat], &Heard{Term: 1, Generation: generation})
	}
	if marker.Irreplaceable(1) {
		t.Fatal("it counts the earlier process")
	}
	marker.AddHeard(seats[0], &Heard{Term: 1, Generation: 2})
	if !marker.Irreplaceable(1) || marker.Irreplaceable(2) {
		t.Fatal("four answers must allow for one liar, and not for two")
	}
}
