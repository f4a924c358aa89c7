package diagnosis

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// world is a sound network in four sites, to which a test does harm.
type world struct{ Facts }

func newWorld(shards, checkers int) *world {
	r := &roster.Roster{Nodes: append(roster.Members(shards, 3, 4), roster.NewCheckers(checkers)...)}
	w := &world{Facts{Roster: r, Gateway: "gateway-0", Reports: map[string]*Report{}}}
	for i := range r.Nodes {
		n := &r.Nodes[i]
		n.Site = string(rune('a' + (int(n.Shard)+n.Index)%4))
		n.Address = fmt.Sprintf("%s-%s:7400", n.Site, n.Role)
		w.Reports[n.Name] = &Report{Status: wire.Status{Ready: true, Leader: n.Role == roster.Aggregator && n.Index == 0, Duty: wire.Checking}}
	}
	w.Shards = r.Shards()
	return w
}

// nodes takes patterns of names, and sites.
func (w *world) nodes(patterns string) []roster.Node {
	return slices.DeleteFunc(slices.Clone(w.Roster.Servers()), func(n roster.Node) bool {
		return !slices.ContainsFunc(strings.Fields(patterns), func(pattern string) bool {
			matches, _ := path.Match(pattern, n.Name)
			return matches || pattern == n.Site
		})
	})
}

func (w *world) say(who string, s wire.Symptom) {
	for _, n := range w.nodes(who) {
		w.Reports[n.Name].Symptoms = append(w.Reports[n.Name].Symptoms, s)
		w.Reports[n.Name].Ready = w.Reports[n.Name].Ready && s.Kind != wire.Unready
	}
}

// spoil has each link between two sets reported by the end that times it.
func (w *world) spoil(kind wire.SymptomKind, these, those string) {
	for _, a := range w.nodes(these) {
		for _, b := range w.nodes(those) {
			for _, ends := range [][2]roster.Node{{a, b}, {b, a}} {
				if r := w.Reports[ends[0].Name]; r != nil && asks(ends[0], ends[1]) {
					r.Symptoms = append(r.Symptoms, wire.Symptom{Kind: kind, Peer: ends[1].Name, Amount: time.Minute})
				}
			}
		}
	}
}

// hide keeps nodes from the gateway, and kill from everyone.
func (w *world) hide(who string, knock wire.Knock) {
	for _, n := range w.nodes(who) {
		delete(w.Reports, n.Name)
		w.say(w.Gateway, wire.Symptom{Kind: wire.SilentPeer, Peer: n.Name, Amount: time.Minute, Detail: knock})
	}
}

func (w *world) kill(who string, knock wire.Knock) {
	w.hide(who, knock)
	w.spoil(wire.SilentPeer, who, "*")
	for _, n := range w.nodes(who) {
		for _, g := range w.nodes("gateway-*") {
			if r := w.Reports[g.Name]; r != nil {
				r.Symptoms = append(r.Symptoms, wire.Symptom{Kind: wire.SilentPeer, Peer: n.Name})
			}
		}
	}
}

func (w *world) pause() {
	w.Paused, w.Leaderless = true, w.Shards
	w.say("aggregator-*", wire.Symptom{Kind: wire.Unready})
}

func brief(problems []Problem) string {
	var lines []string
	for _, p := range problems {
		who := strings.Join(p.Nodes, " ")
		if p.Site != "" || len(p.Nodes) > 3 {
			who = p.Site
		}
		lines = append(lines, strings.TrimSpace(fmt.Sprint(p.Severity, " ", p.Kind, " ", who)))
	}
	return strings.Join(lines, "; ")
}

func TestTheCauseIsBlamedAndNotItsVictims(t *testing.T) {
	shedding := wire.Symptom{Kind: wire.Shedding}
	for want, harm := range map[string]func(w *world){
		"":                                       func(*world) {},
		"warning node_down aggregator-1-1":       func(w *world) { w.kill("aggregator-1-1", wire.KnockRefused) },
		"warning node_frozen certifier-3":        func(w *world) { w.kill("certifier-3", wire.KnockMute) },
		"warning missed_switch gateway-2":        func(w *world) { w.kill("gateway-2", wire.KnockOtherVersion) },
		"warning site_lost b":                    func(w *world) { w.kill("b", wire.KnockUnreachable) },
		"warning site_slow c":                    func(w *world) { w.spoil(wire.SlowPeer, "c", "a b d") },
		"warning link_cut":                       func(w *world) { w.spoil(wire.SilentPeer, "b", "c") },
		"warning node_cut_off certifier-1":       func(w *world) { w.spoil(wire.SilentPeer, "certifier-1", "*") },
		"warning node_slow gateway-0":            func(w *world) { w.spoil(wire.SlowPeer, "gateway-0", "*") },
		"warning link_cut certifier-1 gateway-0": func(w *world) { w.hide("certifier-1", wire.KnockUnreachable) },
		"critical gateway_isolated a":            func(w *world) { w.kill("b c d", wire.KnockUnreachable) },
		"critical gateway_overloaded gateway-3":  func(w *world) { w.say("gateway-3 aggregator-*-0", shedding) },
		"critical rounds_paused":                 (*world).pause,

		"warning machine_lost certifier-1 certifier-5": func(w *world) { w.kill("certifier-[15]", wire.KnockUnreachable) },
		"warning link_slow certifier-4 aggregator-2-0": func(w *world) { w.spoil(wire.SlowPeer, "aggregator-2-0", "certifier-4") },
		"critical shard_overloaded aggregator-1-0":     func(w *world) { w.say("aggregator-1-0", shedding) },
		"critical node_slow certifier-2; critical node_slow certifier-4; critical node_slow certifier-6": func(w *world) {
			w.spoil(wire.SlowPeer, "certifier-[246]", "*")
			w.say("gateway-* aggregator-*-0", shedding)
			w.say("gateway-*", wire.Symptom{Kind: wire.LateRounds})
		},
		"critical node_down certifier-0; critical node_down certifier-1; critical node_down certifier-2": func(w *world) {
			w.kill("certifier-[0-2]", wire.KnockRefused)
			w.pause()
		},
		"critical shard_lost aggregator-3-0 aggregator-3-1; warning disk_full certifier-0": func(w *world) {
			w.kill("aggregator-3-[01]", wire.KnockRefused)
			w.say("aggregator-3-2", wire.Symptom{Kind: wire.Unready})
			w.say("certifier-0", wire.Symptom{Kind: wire.FullDisk})
			w.Leaderless, w.Archive = []uint16{3}, Archive{State: "lagging", Slowest: 3}
		},
		"critical shard_lost aggregator-3-0 aggregator-3-1 aggregator-3-2; critical node_held": func(w *world) {
			w.pause()
			w.kill("aggregator-3-*", wire.KnockRefused)
			for _, n := range w.nodes("aggregator-[0-2]-*") {
				w.Reports[n.Name].Held = "it waits for shard 3"
			}
			w.spoil(wire.SilentPeer, "gateway-*", "certifier-*")
		},
		"warning disk_hung aggregator-0-1": func(w *world) {
			w.say("aggregator-0-1", wire.Symptom{Kind: wire.HungDisk})
			w.say("aggregator-0-1", wire.Symptom{Kind: wire.Stuck})
			w.say("aggregator-0-1", wire.Symptom{Kind: wire.Unready})
			w.spoil(wire.SilentPeer, "aggregator-0-1", "*")
		},
		"warning replica_false aggregator-1-0": func(w *world) {
			w.say("certifier-[0-2]", wire.Symptom{Kind: wire.FalsePeer, Peer: "aggregator-1-0"})
			w.say("certifier-[01]", wire.Symptom{Kind: wire.FalsePeer, Peer: "aggregator-2-0"})
			w.spoil(wire.LaggingSeat, "aggregator-1-0", "certifier-*")
		},
		"warning node_slow certifier-3": func(w *world) {
			w.spoil(wire.LaggingSeat, "aggregator-*-0", "certifier-3")
			w.spoil(wire.SlowPeer, "aggregator-0-0", "certifier-3")
		},
		"critical shard_overloaded aggregator-0-0": func(w *world) {
			w.Shards = w.Shards[:1]
			w.say("gateway-*", wire.Symptom{Kind: wire.ShardsShort})
		},
		"warning archive_failing": func(w *world) {
			w.say("aggregator-*", wire.Symptom{Kind: wire.NoArchive, Detail: "it hangs"})
			w.Archive.State = "lagging"
		},
		"warning dates_ahead": func(w *world) { w.DateLead = time.Minute },
		"warning clock_skew gateway-0": func(w *world) { // its own slow clock makes the dates seem ahead
			w.spoil(wire.SkewedPeer, "gateway-0", "*")
			w.DateLead = time.Minute
		},
		"warning seat_false certifier-5": func(w *world) { w.spoil(wire.FalsePeer, "aggregator-0-0", "certifier-5") },
		"warning disk_slow certifier-6": func(w *world) { // a liar is believed only about itself
			w.say("certifier-6", wire.Symptom{Kind: wire.SlowDisk})
			for kind := range wire.SkewedPeer + 2 {
				for _, peer := range []string{"certifier-0", "aggregator-0-0", "nobody"} {
					if kind > wire.WrongProgram && kind != wire.Misconfigured && kind != wire.Unready {
						w.say("certifier-5", wire.Symptom{Kind: kind, Peer: peer})
					}
				}
			}
		},
	} {
		w := newWorld(4, 0)
		harm(w)
		problems := Diagnose(w.Facts).Problems
		if got := brief(problems); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
		for _, p := range problems {
			if !strings.HasSuffix(p.Cause, ".") || p.Next == "" || p.Severity == Critical && p.Effect == "" {
				t.Errorf("%+v is not explained", p)
			}
		}
	}
}

// A node that has just started, or is starved, has sent no report either.
func TestANodeIsNotCalledDownBeforeTheGatewayHasCalledIt(t *testing.T) {
	w := newWorld(1, 0)
	delete(w.Reports, "certifier-3")
	if problems := Diagnose(w.Facts).Problems; len(problems) != 1 || !strings.HasPrefix(problems[0].Cause, "certifier-3 is silent:") {
		t.Errorf("got %+v", problems)
	}
}

func TestANeededReplicaThatIsLowOnDiskStopsSpendsAndNotRounds(t *testing.T) {
	w := newWorld(1, 0)
	w.say("aggregator-0-1", wire.Symptom{Kind: wire.FullDisk})
	w.kill("aggregator-0-2", wire.KnockRefused)
	problems := Diagnose(w.Facts).Problems
	if !slices.ContainsFunc(problems, func(p Problem) bool { return p.Kind == DiskFull }) {
		t.Fatalf("got %+v", problems)
	}
	for _, p := range problems {
		if p.Severity != Critical || !strings.Contains(p.Effect, "it takes no spends") || strings.Contains(p.Effect, "no round") {
			t.Errorf("%s is %v: %s", p.Kind, p.Severity, p.Effect)
		}
	}
}

func TestWhatCanBeStopped(t *testing.T) {
	slow := func(w *world) { w.spoil(wire.SlowPeer, "certifier-[12]", "*") }
	dead := func(who string) func(*world) { return func(w *world) { w.kill(who, wire.KnockRefused) } }
	low := func(who string) func(*world) { return func(w *world) { w.say(who, wire.Symptom{Kind: wire.FullDisk}) } }
	for _, c := range []struct {
		harm           func(*world)
		stop, obstacle string
	}{
		{dead(""), "a", ""},
		{dead(""), "b-certifier", ""},
		{dead(""), "b-certifier certifier-0", "The committee would have 4 of 7"},
		{dead("certifier-3"), "a", "The committee would have 4 of 7"},
		{dead("certifier-[1-3]"), "certifier-3 aggregator-0-0", ""},
		{dead("aggregator-1-1"), "aggregator-2-0", ""},
		{dead("aggregator-1-1"), "aggregator-1-0", "Shard 1 would have 1 of 3"},
		{dead("gateway-[1-3]"), "gateway-0", "no client is served"},
		{dead("certifier-[12] checker-3-0"), "checker-4-0", ""},
		{dead("certifier-[12] checker-3-0"), "checker-3-1", "The committee"},
		{func(w *world) { w.Reports["aggregator-1-1"].Ready = false }, "aggregator-1-0", "Shard 1"},
		{low("aggregator-1-1"), "aggregator-1-1", ""},
		{low("aggregator-1-1"), "aggregator-1-0", "Shard 1 would have 1 of 3"},
		{func(w *world) { low("aggregator-1-1")(w); dead("aggregator-1-2")(w) }, "aggregator-1-1", "Shard 1 would have 1 of 3"},
		{func(w *world) { low("certifier-0")(w); dead("certifier-[12]")(w) }, "certifier-0", "The committee would have 4 of 7"},
		{slow, "certifier-1", ""},
		{slow, "certifier-0", "4 of 7 seats at full speed"},
	} {
		w := newWorld(4, 2)
		c.harm(w)
		stop, err := Diagnose(w.Facts).CanStop(strings.Fields(c.stop))
		if got := strings.Join(stop.Obstacles, " "); err != nil || (got == "") != (c.obstacle == "") || !strings.Contains(got, c.obstacle) {
			t.Errorf("stopping %s: got %q and %v, want %q", c.stop, got, err, c.obstacle)
		}
	}

	w := newWorld(7, 0)
	// Ten of the fifteen candidates work, which is most, and yet the rounds depend on each replica that shard 2 has left.
	for _, name := range []string{"0-0", "0-1", "1-0", "1-1", "2-0"} {
		w.kill("aggregator-"+name, wire.KnockRefused)
	}
	d := Diagnose(w.Facts)
	if stop, _ := d.CanStop([]string{"aggregator-2-1"}); len(stop.Obstacles) != 2 || !strings.Contains(stop.Obstacles[0], "9 of 15 candidates working and needs 10") {
		t.Errorf("stopping a third shard: %q", stop.Obstacles)
	}
	if stop, _ := d.CanStop([]string{"aggregator-0-2", "aggregator-1-2", "aggregator-3-0", "aggregator-4-0"}); slices.ContainsFunc(stop.Obstacles, func(why string) bool { return strings.Contains(why, "candidates") }) {
		t.Errorf("six candidates in three shards are a quorum: %q", stop.Obstacles)
	}
	for _, name := range []string{"", "certifier-7"} {
		if _, err := d.CanStop([]string{"a", name}); err == nil {
			t.Errorf("%q was taken for a name", name)
		}
	}
}

func TestAProblemIsLoggedOnceAndSoIsItsEnd(t *testing.T) {
	var text bytes.Buffer
	var book Logbook
	log := slog.New(slog.NewTextHandler(&text, nil))
	for i := range 5 {
		book.Note(log, Local("certifier-0", []wire.Symptom{{Kind: wire.SlowDisk, Amount: time.Duration(i+1) * time.Second}}))
	}
	book.Note(log, nil)
	book.Note(log, nil)
	lines := slices.Collect(strings.Lines(text.String()))
	if len(lines) != 2 || !strings.Contains(lines[0], "a sync takes 1s") || !strings.Contains(lines[1], "has ended") {
		t.Errorf("logged %q", lines)
	}
}

func TestTheRunbookHasEveryKind(t *testing.T) {
	runbook, err := os.ReadFile("../../../docs/reference/problems.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, l := range kinds {
		if !bytes.Contains(runbook, []byte("`"+l.kind+"`")) {
			t.Errorf("it lacks %s", l.kind)
		}
	}
}

func BenchmarkDiagnose(b *testing.B) {
	for _, shards := range []int{4, 256} {
		for name, harm := range map[string]func(*world){
			"sound":      func(*world) {},
			"slow-seats": func(w *world) { w.spoil(wire.SlowPeer, "certifier-[246]", "*") },
			"lost-site":  func(w *world) { w.kill("b", wire.KnockUnreachable) },
		} {
			b.Run(fmt.Sprint(shards, "-shards-", name), func(b *testing.B) {
				w := newWorld(shards, 0)
				harm(w)
				for b.Loop() {
					Diagnose(w.Facts)
				}
			})
		}
	}
}
