package tenure

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/proof"
)

// Seats 5 and 6 lie: they grant and admit whatever instance asks.
const honestSeats = 5

type instance struct {
	*simloop.Node
	*Tenure
	approved []roster.Move
	recorded bool
	doubtful bool
}

type rig struct {
	*simloop.World
	t       *testing.T
	sitting proof.Committee
	first   []*instance // by seat
	all     []*instance
	relay   *simloop.Node
}

func newRig(t *testing.T) *rig { return newRigOf(t, 1) }

func newRigOf(t *testing.T, shards int) *rig {
	r := &rig{World: simloop.New(1, simloop.Options{Shards: shards}), t: t}
	r.sitting = r.Roster.Committee()
	for seat := range honestSeats {
		r.first = append(r.first, r.start(seat))
	}
	r.addLiars()
	r.addRelay()
	r.run(time.Minute)
	return r
}

// addLiars gives the liars a face for the present roster, beside those for earlier ones.
func (r *rig) addLiars() {
	for seat := honestSeats; seat < roster.Seats; seat++ {
		var liar *simloop.Node
		liar = r.AddStub(roster.CertifierName(seat), func(from roster.Node, m any) {
			if m, asks := m.(*Request); asks {
				liar.Env.Send(from.Name, &Grant{m.Nonce, m.Sent, true, ^uint64(0)})
			}
		})
		liar.Roster = r.Roster
	}
}

func (r *rig) start(seat int) *instance {
	i := new(instance)
	i.Node = r.AddStopped(roster.CertifierName(seat), func(env loop.Env) (loop.Handler, error) {
		cfg := Config{Approved: func() []roster.Move { return i.approved }, Member: func() bool { return !i.doubtful }}
		if i.Instance > 0 && !i.recorded {
			cfg.Admit = func() error { i.recorded = true; return nil }
		}
		i.Tenure = Start(env, cfg, func() proof.Committee { return r.sitting }, func() {})
		loop.Every(env, 50*time.Millisecond, i.Tick)
		return simloop.HandlerFunc(func(from roster.Node, m any) { i.Handle(from, m) }), nil
	})
	i.Instance = r.Roster.Certifiers()[seat].Instance
	i.Restart()
	r.all = append(r.all, i)
	return i
}

// move publishes a roster that the seats' running instances never get, and starts new ones.
func (r *rig) move(seats ...int) (moved []*instance) {
	next := r.Roster.Next()
	for _, seat := range seats {
		if r.first[seat].Roster == nil {
			r.first[seat].Roster = r.Roster
		}
		n := next.Certifiers()[seat]
		n.Instance++
		next.Put(n)
	}
	r.Roster = next
	r.addLiars()
	for _, seat := range seats {
		moved = append(moved, r.start(seat))
	}
	return moved
}

func (r *rig) approve(seat int, by ...*instance) {
	for _, i := range by {
		i.approved = append(i.approved, r.Roster.Certifiers()[seat].Move())
	}
}

// run fails if two instances of a seat may ever sign at once.
func (r *rig) run(d time.Duration) {
	r.RunUntil(d, func() bool {
		signing := map[string]bool{}
		for _, i := range r.all {
			if i.Up() && i.Held() {
				if signing[i.Name] {
					r.t.Fatalf("two instances of %s may sign at %v", i.Name, r.Elapsed())
				}
				signing[i.Name] = true
			}
		}
		return false
	})
}

func (r *rig) want(held bool, when string, instances ...*instance) {
	r.t.Helper()
	for _, i := range instances {
		if i.Held() != held {
			r.t.Fatalf("%s, instance %d of %s may sign: %v", when, i.Instance, i.Name, !held)
		}
	}
}

func TestANewInstanceSignsOnlyWithFiveApprovalsAndOnceTheOldHasStopped(t *testing.T) {
	r := newRig(t)
	r.first[4].Roster = r.Roster // an honest seat that never hears of the move
	r.first[3].Roster = r.Roster
	moved := r.move(0)
	r.approve(0, r.first[1], r.first[2])
	r.run(time.Minute)
	r.want(false, "with four approvals", moved...)
	r.want(true, "with four grants", r.first[0])

	r.first[3].Roster = nil
	r.approve(0, r.first[3])
	r.run(Lapse + time.Second)
	r.want(true, "with five approvals", moved...)

	for _, i := range r.first {
		i.approved = nil
	}
	moved[0].Restart()
	r.run(time.Second)
	r.want(true, "at its next start", moved...)
}

func TestASeatThatRestartsStillWaitsOutItsGrants(t *testing.T) {
	r := newRig(t)
	moved := r.move(0)
	r.approve(0, r.first[1:]...)
	for _, i := range r.first[1:] {
		i.Restart()
	}
	r.run(Lapse + time.Second)
	r.want(true, "after the lapse", moved...)
}

func TestTheWaitRunsFromTheRosterAndNotFromTheApprovals(t *testing.T) {
	r := newRig(t)
	r.first[0].Crash()
	moved := r.move(0)
	r.run(Lapse)
	r.approve(0, r.first[1:]...)
	r.run(time.Second)
	r.want(true, "at once", moved...)
}

func TestTwoNewInstancesDoNotAdmitEachOther(t *testing.T) {
	r := newRig(t)
	r.first[4].Roster = r.Roster
	r.first[3].Roster = r.Roster
	moved := r.move(0, 1, 2)
	for seat := range moved {
		r.approve(seat, moved...)
	}
	r.first[3].Roster = nil
	r.approve(0, r.first[3])
	r.run(time.Minute)
	r.want(false, "with three approvals of admitted seats", moved...)
}

// Seat 1 misses the move of seat 0, and then moves itself. Seat 4 misses that.
func TestOldInstancesOfTwoMovesDoNotKeepEachOtherSigning(t *testing.T) {
	r := newRig(t)
	r.first[1].Roster = r.Roster
	zero := r.move(0)[0]
	r.approve(0, r.first[2:]...)
	r.run(time.Minute)
	r.first[4].Roster = r.Roster
	one := r.move(1)[0]
	r.approve(1, zero, r.first[2], r.first[3])
	r.run(time.Minute)
	r.want(true, "after both moves", zero, one)
}

func TestALeaseEndsByEitherClock(t *testing.T) {
	r := newRig(t)
	suspended, setBack := r.first[0], r.first[1]
	r.Isolate(suspended.Name, setBack.Name)
	suspended.ClockOffset, setBack.ClockOffset = Lease, -time.Hour
	r.want(false, "on waking", suspended)
	r.run(Lease)
	r.want(false, "with its clock set back", setBack)
	if setBack.Obstacle() != noLease {
		t.Fatalf("it gives the reason %q", setBack.Obstacle())
	}
	r.Heal()
	r.run(2 * retryEvery)
	r.want(true, "in touch again", suspended, setBack)
}

func TestARetiredKeyGrantsNothing(t *testing.T) {
	r := newRig(t)
	r.first[1].Crash()
	r.first[2].Crash()
	r.run(time.Minute)
	r.want(true, "with four peers", r.first[0])
	r.sitting[6] = proof.PublicKey{1}
	r.want(false, "once one of them has left office", r.first[0])
}
