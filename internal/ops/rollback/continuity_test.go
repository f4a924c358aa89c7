package rollback

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/simloop"
)

// switchPrograms starts the voters again, each with its predecessor's word, after a while with none running. gateway-0 is dead.
func (w *world) switchPrograms(voters []string, gap time.Duration, meanwhile func(name string)) {
	w.Node("gateway-0").Kill()
	w.continuities = map[string]*Continuity{}
	for _, name := range voters {
		w.continuities[name] = w.gate(name).Continuity()
		w.Node(name).Kill()
		meanwhile(name)
	}
	w.Run(gap)
	for _, name := range voters {
		w.Node(name).Restart()
	}
}

func nothing(string) {}

func TestASwitchWaitsForNoDeadNodeEvenAfterAProgramThatCertifiedNothing(t *testing.T) {
	w, voters := runningWorld(t)
	for range 2 {
		w.switchPrograms(voters, time.Second, nothing)
		for _, name := range voters {
			if !w.startedWithin(3*tickEvery, name) {
				t.Fatalf("%s says %q", name, w.gate(name).Held())
			}
		}
		w.Run(2 * LongSleep)
	}
}

func TestASwitchIsAFullStopUnlessTheNodesKeptRunningOnTheirData(t *testing.T) {
	for name, story := range map[string]func(w *world, voters []string){
		"they slept between the programs": func(w *world, voters []string) { w.switchPrograms(voters, LongSleep, nothing) },
		"they had seen no round since a full stop": func(w *world, voters []string) {
			w.restartAll()
			w.wantRunning(replica, 7)
			w.switchPrograms(voters, 0, nothing)
		},
		"they slept after an earlier switch": func(w *world, voters []string) {
			w.switchPrograms(voters, 0, nothing)
			for _, name := range voters {
				w.wakings[name]++
			}
			w.Run(time.Second)
			clear(w.wakings)
			w.switchPrograms(voters, 0, nothing)
		},
		"their data is older than what they had seen": func(w *world, voters []string) {
			w.switchPrograms(voters, 0, func(name string) { w.continuities[name].Round += unsyncedRounds })
		},
		"their data was restored": func(w *world, voters []string) {
			w.switchPrograms(voters, 0, func(name string) { w.check(MarkRestored(w.Node(name).Disk)) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, voters := runningWorld(t)
			story(w, voters)
			w.wantHeld(replica, "gateway-0")
			w.wantHeld("certifier-0", "gateway-0")
		})
	}
}

// A node that wakes finds that rounds have stopped, and so may leave its program before its next tick.
func TestASleepInTheMiddleOfATickDoesNotRenewANodesWord(t *testing.T) {
	w, _ := runningWorld(t)
	g := w.gate("certifier-0")
	clock := &sleeper{Loop: g.env.Loop}
	g.env.Loop, g.cfg.Wakings = clock, func() uint64 {
		clock.slept = time.Hour
		return 0
	}
	g.tick()
	if c := g.Continuity(); c == nil || g.inherits(c) {
		t.Fatalf("after an hour's sleep its word is %+v", c)
	}
}

type sleeper struct {
	loop.Loop
	slept time.Duration
}

func (s *sleeper) Now() time.Time { return s.Loop.Now().Add(s.slept) }

func TestANewProgramRepeatsItsLostQuestionsAtEachTick(t *testing.T) {
	w, voters := runningWorld(t)
	w.Hook = func(p *simloop.Packet) { p.Drop = true }
	w.switchPrograms(voters, 0, nothing)
	w.Run(time.Second)
	w.Hook = nil
	w.Run(2 * tickEvery)
	for _, name := range voters {
		if w.gate(name).poll != nil {
			t.Errorf("%s says %q", name, w.gate(name).Held())
		}
	}
}
