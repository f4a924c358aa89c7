package repair

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

const (
	after                 = roster.DefaultRepairAfter
	leaver, stayer, other = "aggregator-0-0", "aggregator-0-1", "aggregator-0-2"
	learner               = "learner-0-0"
)

// scene is one seat among stubs: three replicas, two spares, and any learner.
type scene struct {
	*simloop.World
	t    *testing.T
	seat *Seat
	node *simloop.Node
	mark uint64 // the seat's
	sure bool
	// has is what each replica or learner answers, and reach the last index that it holds.
	has   map[string]*wire.Holding
	reach map[string]uint64
	asked []roster.Step
	// offers has the key that a machine offers, if that is not a fresh one.
	offers map[string]ed25519.PrivateKey
}

func keyOf(what ...any) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Append(nil, what...))
	return ed25519.NewKeyFromSeed(seed[:])
}

func newScene(t *testing.T, seat int) *scene {
	s := &scene{World: simloop.New(1, simloop.Options{}), t: t, mark: 10, sure: true, has: map[string]*wire.Holding{}, reach: map[string]uint64{}}
	s.Roster = s.Roster.Next()
	s.Roster.Archive = "somewhere"
	for _, name := range []string{"first", "second"} {
		m := roster.Machine{Name: name, Host: name, Ports: roster.PortsFor(7000, 2), Key: proof.PublicKey(keyOf(name)[32:])}
		s.Roster.AddMachine(m)
		s.Keys[m.Service().Name] = keyOf(name)
		var n *simloop.Node
		n = s.AddStub(m.Service().Name, func(from roster.Node, _ any) {
			n.Env.Send(from.Name, &wire.MachineReport{Offers: []roster.Offer{s.offer(name)}, FreeBytes: 1 << 40})
		})
	}
	s.node = s.Add(roster.CertifierName(seat), func(env loop.Env) (loop.Handler, error) {
		s.seat = Start(env, Config{
			Mark:   func(uint16) (fence.Mark, bool) { return fence.Mark{Term: 1, Index: s.mark}, s.sure },
			Latest: func() chain.Block { return s.Genesis },
			Submit: func(r roster.Request) { s.asked = append(s.asked, *r.Step) },
		})
		return simloop.HandlerFunc(func(from roster.Node, m any) { s.seat.Handle(from, m) }), nil
	})
	for _, name := range []string{leaver, stayer, other} {
		s.addMember(name)
	}
	s.Run(time.Second)
	return s
}

func (s *scene) offer(machine string) roster.Offer {
	m, _ := s.Roster.Machine(machine)
	key, chosen := s.offers[machine]
	if !chosen {
		key = keyOf(machine, m.Serial)
	}
	return roster.NewOffer(s.Network.ID, m, key, keyOf(machine))
}

func (s *scene) addMember(name string) {
	s.has[name], s.reach[name] = &wire.Holding{Tree: true, First: 1}, s.mark
	s.Add(name, func(env loop.Env) (loop.Handler, error) {
		loop.Every(env, time.Second, func() { env.Send(s.node.Name, &wire.LatestRequest{}) })
		return simloop.HandlerFunc(func(from roster.Node, m any) {
			if q, asked := m.(*wire.MarkQuery); asked {
				answer := *s.has[name]
				answer.Serial, answer.Roster, answer.Mark = q.Serial, env.Roster().Version, q.At.Index <= s.reach[name]
				env.Send(from.Name, &answer)
			}
		}), nil
	})
}

func (s *scene) step(do roster.Action) roster.Step {
	if do == roster.AddLearner {
		return roster.Step{Do: do, Offer: s.offer("first")}
	}
	return roster.Step{Do: do}
}

// take makes a step as if the other seats had chosen it.
func (s *scene) take(do roster.Action) {
	s.t.Helper()
	if do == roster.AddLearner {
		m, _ := s.Roster.Machine("first")
		s.Keys[learner] = keyOf("first", m.Serial)
		defer s.addMember(learner)
	}
	next, err := s.Roster.After(s.step(do))
	if err != nil {
		s.t.Fatal(err)
	}
	s.Roster = next
}

func (s *scene) judge(do roster.Action) error { return s.seat.Judge(s.View(), nil, new(s.step(do))) }

// says lets the seat ask for a while, and requires its judgement.
func (s *scene) says(do roster.Action, want error) {
	s.t.Helper()
	s.Run(freshFor + time.Second)
	if err := s.judge(do); !errors.Is(err, want) {
		s.t.Fatalf("to %v the seat says %v, want %v", do, err, want)
	}
}

// lose has the leaver fall silent for long enough, and gives it a learner.
func (s *scene) lose() {
	s.Node(leaver).Crash()
	s.Run(after)
	s.take(roster.AddLearner)
}

func TestOnlyASeatsOwnUnbrokenSilenceCounts(t *testing.T) {
	for name, interrupt := range map[string]func(s *scene){
		"the replica says a word": func(s *scene) { s.Node(leaver).Restart(); s.Run(1100 * time.Millisecond); s.Node(leaver).Crash() },
		"the seat restarts":       func(s *scene) { s.node.Restart() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, 0)
			s.Node(leaver).Crash()
			s.Run(after - time.Minute)
			interrupt(s)
			s.Run(after - 10*time.Second)
			s.says(roster.AddLearner, errNotWanted)
			if len(s.asked) > 0 {
				t.Fatalf("it has asked to %v", s.asked[0])
			}
			s.says(roster.AddLearner, nil)
			if len(s.asked) == 0 || s.asked[0].Do != roster.AddLearner || s.asked[0].Index != 0 {
				t.Fatalf("it has asked for %v", s.asked)
			}
		})
	}
}

func TestASeatThatIsCutOffOrSuspendedBlamesNobody(t *testing.T) {
	s := newScene(t, 0)
	s.Node(leaver).Crash()
	s.Isolate(s.node.Name)
	s.Run(2 * after)
	s.Heal()
	s.node.Pause()
	s.Run(2 * after)
	s.node.Resume()
	s.says(roster.AddLearner, errNotWanted)
}

func TestAPromotionNeedsAMarkFromAfterTheClosing(t *testing.T) {
	for name, steps := range map[string][]roster.Action{"closed": {roster.Close}, "closed again unseen": {roster.Close, roster.Reopen, roster.Close}} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, 0)
			s.lose()
			s.says(roster.Close, nil)
			if len(steps) > 1 {
				s.take(steps[0])
				s.says(roster.Promote, nil)
				steps = steps[1:]
			}
			s.mark++ // which the leaver has just helped to make
			s.reach[stayer]++
			for _, do := range steps {
				s.take(do)
			}
			if err := s.judge(roster.Promote); err == nil {
				t.Fatal("it goes by the answers from before")
			}
			s.says(roster.Promote, errCopying)
			s.reach[learner]++
			s.says(roster.Promote, nil)
		})
	}
}

func TestALearnersWordAloneGivesUpNothing(t *testing.T) {
	s := newScene(t, 0)
	s.lose()
	s.take(roster.Close)
	s.mark++
	s.reach[learner], s.has[learner].Archived = s.mark, 1<<40
	s.says(roster.Promote, errOnlyCopy)

	s.reach[stayer], s.has[stayer].First, s.has[stayer].Archived = s.mark, 8, 5
	s.says(roster.Promote, errUnarchived)
	s.has[other].Archived = 7
	s.says(roster.Promote, nil)

	s.sure = false
	s.says(roster.Promote, errOnlyCopy)
}

func TestAPromotionWaitsForAReplicaThatMayStillFollowTheLeaver(t *testing.T) {
	s := newScene(t, 0)
	s.lose()
	s.Node(other).Crash()
	s.take(roster.Close)
	s.says(roster.Promote, errUnwarned)
	s.Run(longestClosed - freshFor)
	if s.judge(roster.Reopen) == nil {
		t.Fatal("it would open the place during that wait, and so never end it")
	}
	s.Run(fence.Silence(time.Second) - longestClosed)
	s.says(roster.Promote, nil)
}

func TestADrainClosesNoPlaceThatTheShardNeeds(t *testing.T) {
	s := newScene(t, 0)
	s.Roster = s.Roster.Next()
	s.Roster.Depart(s.Roster.Replicas(0)[0], "")
	s.says(roster.AddLearner, nil)
	s.take(roster.AddLearner)
	s.has[other].Tree = false
	s.says(roster.Close, errNeeded)
	s.has[other].Tree = true
	s.says(roster.Close, nil)
}

func TestAReplicaThatComesBackKeepsItsPlaceOnceItHasCaughtUp(t *testing.T) {
	s := newScene(t, 0)
	s.lose()
	s.has[leaver].Tree = false
	s.Node(leaver).Restart()
	s.says(roster.Close, errNotWanted)
	if s.judge(roster.DropLearner) == nil {
		t.Fatal("it drops the learner for a replica that has no tree")
	}
	s.has[leaver].Tree = true
	s.says(roster.DropLearner, nil)
}

func TestALearnerThatIsOfNoUseIsDroppedAndAnotherMachineTried(t *testing.T) {
	for name, fail := range map[string]func(s *scene){
		"it dies":           func(s *scene) { s.Node(learner).Crash(); s.Run(after) },
		"it never finishes": func(s *scene) { s.has[learner].Tree = false; s.Run(3 * after) },
		"it is ready only until its place is closed": func(s *scene) {
			for range mostReopenings {
				s.take(roster.Close)
				s.has[learner].Tree = false
				s.Run(longestClosed)
				s.says(roster.Reopen, nil)
				s.take(roster.Reopen)
				s.Run(time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, 0)
			s.lose()
			if s.Run(time.Minute); s.judge(roster.DropLearner) == nil {
				t.Fatal("it drops a sound learner")
			}
			fail(s)
			s.says(roster.DropLearner, nil)
			s.take(roster.DropLearner)
			s.asked = nil
			s.says(roster.AddLearner, nil)
			if len(s.asked) == 0 || slices.ContainsFunc(s.asked, func(step roster.Step) bool { return step.Offer.Machine != "second" }) {
				t.Fatalf("it then asks for %+v", s.asked)
			}
		})
	}
}

// asksOnlyFor requires that the seat asks for learners on one machine, by steps that the roster allows.
func (s *scene) asksOnlyFor(machine string) {
	s.t.Helper()
	s.Run(aliveFor)
	s.asked = nil
	if s.Run(time.Second); len(s.asked) == 0 {
		s.t.Fatal("it asks for nothing")
	}
	for _, step := range s.asked {
		if _, err := s.Roster.After(step); err != nil || step.Offer.Machine != machine {
			s.t.Fatalf("it asks to %v on %s: %v", step, step.Offer.Machine, err)
		}
	}
}

func TestASpareThatOffersAUsedKeyHoldsUpNoRepair(t *testing.T) {
	for name, use := range map[string]func(r *roster.Roster, key proof.PublicKey){
		"a node's": func(r *roster.Roster, key proof.PublicKey) { r.Rekey("gateway-0", key[:]) },
		"a former one": func(r *roster.Roster, key proof.PublicKey) {
			r.Rekey("gateway-0", key[:])
			r.Rekey("gateway-0", keyOf("later").Public().(ed25519.PublicKey))
		},
		"a machine's": func(r *roster.Roster, key proof.PublicKey) {
			r.AddMachine(roster.Machine{Name: "third", Host: "third", Ports: roster.PortsFor(7000, 2), Key: key})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, key := newScene(t, 0), proof.PublicKey(keyOf("used")[32:])
			s.offers = map[string]ed25519.PrivateKey{"first": keyOf("used")}
			s.Node(leaver).Crash()
			s.Run(after)
			s.asksOnlyFor("first") // so the seat has found that very offer sound
			s.Roster = s.Roster.Next()
			use(s.Roster, key)
			s.asksOnlyFor("second")
		})
	}
}

// Three seats do not hear it, so they agree only to drop it. The other four must come round to that.
func TestALearnerThatTooFewSeatsFindReadyIsDropped(t *testing.T) {
	s := newScene(t, 0)
	s.lose()
	s.says(roster.Close, nil)
	if s.Run(2 * after); s.judge(roster.DropLearner) == nil {
		t.Fatal("it gives up early")
	}
	s.Run(after)
	s.says(roster.DropLearner, nil)
	s.take(roster.DropLearner)
	s.asksOnlyFor("second")
}

func TestAGrowthTriesAnotherMachineAfterALearnerHasFailed(t *testing.T) {
	s := newScene(t, 0)
	s.Roster = s.Roster.Next()
	s.Roster.Grow(0, 5)
	s.asksOnlyFor("first")
	for _, step := range []roster.Step{s.asked[0], {Do: roster.DropLearner, Index: 3}} { // it never starts
		next, err := s.Roster.After(step)
		if err != nil {
			t.Fatal(err)
		}
		if s.Roster = next; step.Do == roster.AddLearner {
			s.Run(after + time.Second)
		}
	}
	s.asksOnlyFor("second")
}

func TestASeatLeavesAStepToThoseBeforeItForAWhile(t *testing.T) {
	s := newScene(t, 2)
	for seat := range 2 {
		s.Add(roster.CertifierName(seat), func(env loop.Env) (loop.Handler, error) {
			loop.Every(env, time.Second, func() { env.Send(s.node.Name, &wire.LatestRequest{}) })
			return simloop.HandlerFunc(func(roster.Node, any) {}), nil
		})
	}
	s.Node(leaver).Crash()
	s.Run(after - 5*time.Second)
	s.RunUntil(time.Minute, func() bool { return s.judge(roster.AddLearner) == nil })
	due := s.Elapsed()
	if s.RunUntil(time.Minute, func() bool { return len(s.asked) > 0 }); s.Elapsed()-due != 2*turnTime {
		t.Fatalf("it asks %v after the step is due", s.Elapsed()-due)
	}
}

func TestTheReportSaysWhenSparesHaveRunOut(t *testing.T) {
	s := newScene(t, 0)
	if s.Run(2 * aliveFor); len(s.seat.Report().Spareless)+len(s.seat.Report().Places) > 0 {
		t.Fatalf("all is well, and it reports %+v", s.seat.Report())
	}
	s.Node("machine-first").Crash()
	s.Node("machine-second").Crash()
	s.Node(leaver).Crash()
	s.Run(after + 2*reviewEvery)
	if r := s.seat.Report(); len(r.Spareless) != 1 || len(r.Places) != 1 || r.Places[0].Stage != wire.AwaitsSpare || s.judge(roster.AddLearner) == nil {
		t.Fatalf("it reports %+v", r)
	}
}
