package planner_test

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/cluster/planner"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// world has two shards on twelve machines in four sites. It is the planner's Observer, and takes its steps by the real rules.
type world struct {
	t    *testing.T
	r    *roster.Roster
	keys int
	// These are by machine. One that is away has not been so for long, and a learner on a slow one is not ready.
	dead, away, slow, full map[string]bool
	cut                    proof.Cut
}

func newWorld(t *testing.T) *world {
	w := &world{t: t, r: &roster.Roster{Version: 1}, cut: proof.Cut{{Shard: 0, Last: 127}, {Shard: 1, First: 128, Last: 255}},
		dead: map[string]bool{}, away: map[string]bool{}, slow: map[string]bool{}, full: map[string]bool{}}
	for _, name := range strings.Fields("a1 b1 c1 d1 a2 b2 c2 d2 a3 b3 c3 d3") {
		w.r.AddMachine(roster.Machine{Name: name, Host: name, Site: name[:1], Ports: roster.PortsFor(100, 8), Key: w.key()})
	}
	for _, n := range roster.Members(2, 3, 1) {
		n, err := w.r.Place(n, roster.Offer{Machine: w.r.Machines[n.Index%4].Name, Key: w.key()})
		if err != nil {
			t.Fatal(err)
		}
		w.r.Put(n)
	}
	return w
}

func (w *world) key() proof.PublicKey {
	w.keys++
	seed := roster.HashOf(fmt.Append(nil, w.keys))
	return proof.PublicKey(ed25519.NewKeyFromSeed(seed[:]).Public().(ed25519.PublicKey))
}

func (w *world) Silent(n roster.Node) bool { return w.dead[n.On] }
func (w *world) Heard(n roster.Node) bool  { return !w.dead[n.On] && !w.away[n.On] }
func (w *world) Ready(n roster.Node) bool  { return w.Heard(n) && !w.slow[n.On] }
func (w *world) Stuck(n roster.Node) bool  { return w.dead[n.On] }

func (w *world) Offer(m roster.Machine, _ uint16, _ int) (roster.Offer, bool) {
	return roster.Offer{Machine: m.Name, Key: w.key()}, !w.dead[m.Name] && !w.away[m.Name] && !w.full[m.Name]
}

func (w *world) take(s roster.Step) {
	w.t.Helper()
	next, err := w.r.After(s)
	if err != nil {
		w.t.Fatalf("the seats would refuse the planner's step: %v", err)
	}
	w.r = next
}

// expect takes shard 0's steps until it has none.
func (w *world) expect(want string) {
	w.t.Helper()
	var got []string
	for steps := planner.Plan(w.r, w.cut, w); len(steps) > 0 && steps[0].Shard == 0 && len(got) < 20; steps = planner.Plan(w.r, w.cut, w) {
		w.take(steps[0])
		got = append(got, strings.TrimSpace(fmt.Sprint(steps[0].Do, " ", steps[0].Index, " ", steps[0].Offer.Machine)))
	}
	if got := strings.Join(got, ", "); got != want {
		w.t.Errorf("the steps are %q, and not %q", got, want)
	}
}

func TestASilentReplicaIsSucceededOnAnIdleMachineOfItsSite(t *testing.T) {
	w := newWorld(t)
	w.away["b1"] = true
	w.expect("")
	w.dead["b1"] = true
	w.expect("add 1 b2, close 1, promote 1")
}

func TestALostSitesReplicaGoesToTheSiteThatHasNone(t *testing.T) {
	w := newWorld(t)
	w.dead["b1"], w.dead["b2"], w.dead["b3"], w.full["d2"] = true, true, true, true
	w.expect("add 1 d3, close 1, promote 1")
	w.dead["d1"], w.dead["d3"] = true, true
	w.expect("") // the other sites have one each
}

func TestAShardIsRepairedWhileAnyReplicaIsLeft(t *testing.T) {
	w := newWorld(t)
	w.dead["a1"], w.dead["b1"] = true, true
	w.away["c1"] = true
	w.expect("")
	w.away["c1"] = false
	w.expect("add 0 a2, close 0, promote 0, add 1 b2, close 1, promote 1")
}

func TestAShardThatNoRoundNamesIsLeftAlone(t *testing.T) {
	w := newWorld(t)
	w.dead["a1"], w.cut = true, w.cut[1:]
	w.expect("")
}

func TestARepairIsCalledOffIfTheReplicaComesBack(t *testing.T) {
	w := newWorld(t)
	w.dead["b1"], w.slow["b2"] = true, true
	w.expect("add 1 b2")
	w.dead["b1"] = false
	w.expect("drop 1")
}

func TestALearnerThatDiesGivesWayToAnother(t *testing.T) {
	w := newWorld(t)
	w.r.Desired.Draining, w.slow["a2"] = []string{"a1"}, true
	w.expect("add 0 a2")
	w.take(roster.Step{Do: roster.Close})
	w.expect("")
	w.dead["a2"] = true
	w.expect("reopen 0, drop 0, add 0 a3, close 0, promote 0")
}

func TestAMoveWaitsForTheRepairOfItsShard(t *testing.T) {
	w := newWorld(t)
	w.r.Depart(w.r.Replicas(0)[0], "d3")
	w.away["b1"] = true
	w.expect("add 0 d3")
	w.dead["b1"] = true
	w.expect("add 1 b2, close 1, promote 1, close 0, promote 0")
}

func TestAShardGrowsByPairs(t *testing.T) {
	w := newWorld(t)
	w.r.Grow(0, 7)
	w.expect("add 3 d2, add 4 a2, promote 3, add 5 b2, add 6 c2, promote 5")
}

// Whatever is asked for, and whichever machine dies at whichever step, the planner ends with all of it done.
func TestThePlannerReachesTheDesiredState(t *testing.T) {
	for seed := range uint64(200) {
		w, random := newWorld(t), rand.New(rand.NewPCG(seed, 0))
		anyMachine := func() string { return w.r.Machines[random.IntN(len(w.r.Machines))].Name }
		drained, moved, size, dies := anyMachine(), w.r.Aggregators()[random.IntN(6)], 3+2*random.IntN(2), random.IntN(10)
		w.r.Desired.Draining = []string{drained}
		w.r.Depart(moved, "")
		w.r.Grow(1, size)
		for taken := 0; ; taken++ {
			if taken == dies {
				w.dead[anyMachine()] = true
			}
			steps := planner.Plan(w.r, w.cut, w)
			if len(steps) == 0 {
				break
			} else if taken > 100 {
				t.Fatalf("seed %d: it never ends", seed)
			}
			s := steps[random.IntN(len(steps))]
			working := func() int { return len(slices.DeleteFunc(w.r.Replicas(s.Shard), w.Silent)) }
			before := working()
			if w.take(s); working() < before {
				t.Errorf("seed %d: %v lowers redundancy", seed, s)
			}
		}
		misplaced := func(n roster.Node) bool { return w.dead[n.On] || n.On == drained || n.Key.Equal(moved.Key) }
		if slices.ContainsFunc(w.r.Aggregators(), misplaced) || len(w.r.Replicas(1)) != size || len(w.r.Learners()) > 0 {
			t.Errorf("seed %d: it ends with %+v still wanted", seed, w.r.Desired)
		}
	}
}
