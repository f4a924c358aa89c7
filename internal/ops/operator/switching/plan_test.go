package switching

import (
	"math"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/upgrade"
)

var (
	v1    = roster.Program{Name: "v1", Protocol: 1, OldestFormat: 1, NewestFormat: 1}
	v2    = roster.Program{Name: "v2", Protocol: 2, OldestFormat: 1, NewestFormat: 2}
	nodes = &roster.Roster{Nodes: roster.Members(2, 3, 3)}
)

// allPrepared has every node run v1, and be ready for v2.
func allPrepared() Answers {
	a := Answers{}
	for _, n := range nodes.Servers() {
		a[n.Name] = &upgrade.Answer{Runs: v1, Format: 1, Staged: []roster.Program{v1, v2}, Round: 50, Ready: true, Prepared: true}
	}
	return a
}

func TestASwitchNeedsEverySeatThatIsNotNamedAndMostOfEachShard(t *testing.T) {
	for _, c := range []struct{ unstaged, without, needs string }{
		{"", "", ""},
		{"certifier-3", "", "--without certifier-3"},
		{"certifier-3 certifier-5", "certifier-3", "--without certifier-5"},
		{"certifier-3 certifier-5 aggregator-0-0 aggregator-1-2 gateway-1", "certifier-3 certifier-5", ""},
		{"aggregator-1-0 aggregator-1-2", "", "most replicas of shard 1"},
		{"aggregator-1-0", "aggregator-1-2", "most replicas of shard 1"},
		{"gateway-0 gateway-1", "", "most of the gateways"},
		{"", "certifier-0 certifier-1 certifier-2", "at most two"},
		{"", "certifier-7", "not in the roster"},
	} {
		a, how := allPrepared(), Options{Without: strings.Fields(c.without)}
		for name := range strings.FieldsSeq(c.unstaged) {
			a[name].Prepared, a[name].Problem = false, "it is not staged"
		}
		awaited, err := "", how.checkAbsentees(nodes)
		if err == nil {
			awaited, err = how.judgePrepared(nodes, a)
		}
		if awaited != "" || (err == nil) != (c.needs == "") || err != nil && !strings.Contains(err.Error(), c.needs) {
			t.Errorf("%+v: waits for %q, and says %v", c, awaited, err)
		}
	}
}

func TestTwoLyingSeatsChooseNeitherTheProgramNorTheFormatNorTheRound(t *testing.T) {
	bogus := roster.Program{Name: "v9", Protocol: 9, NewestFormat: 9}
	for _, lie := range []upgrade.Answer{
		{Runs: bogus, Format: 9, Staged: []roster.Program{bogus, bogus, bogus}, Round: math.MaxUint64, Ready: true},
		{Crashed: "so it says", Ready: true},
	} {
		a := allPrepared()
		a["certifier-0"], a["certifier-1"] = &lie, &lie
		now, err := present(nodes, a)
		target, errTarget := Options{}.target(nodes, now, a)
		if now.Program != v1 || now.Format != 1 || target != v2 || vouched(a, roundOf) != 50 {
			t.Fatalf("from %+v to %v after round %d (%v, %v)", now, target, vouched(a, roundOf), err, errTarget)
		}
		if awaited, err := (Options{Without: []string{"certifier-0", "certifier-1"}}).judgePrepared(nodes, a); awaited != "" || err != nil {
			t.Errorf("named as absent, they still hold it up: %q, %v", awaited, err)
		}
		if a.crashesBelieved(nodes) {
			t.Error("they have the operator told to go back")
		}
		next := switchedTo(now, target)
		for _, answer := range a {
			if answer != &lie {
				answer.Runs = v2
			}
		}
		if lacks := notRunning(nodes, next, a); lacks != "" {
			t.Errorf("five honest seats run it, and it lacks %s", lacks)
		}
	}
}

func TestRepeatingACommandChangesNothingMore(t *testing.T) {
	now := roster.Release{Program: v1, Format: 1}
	for _, step := range []struct {
		how  Options
		want roster.Program
	}{{Options{}, v2}, {Options{Back: true}, v1}, {Options{}, v2}, {Options{To: "v1"}, v1}, {Options{To: "v2"}, v2}} {
		for range 2 {
			target, err := step.how.target(nodes, now, allPrepared())
			if now = switchedTo(now, target); err != nil || now.Program != step.want || now.Format != 1 {
				t.Fatalf("%+v gave %+v (%v)", step, now, err)
			}
		}
	}
	now = finished(finished(now))
	for _, how := range []Options{{Back: true}, {To: "v1"}, {}} {
		if target, err := how.target(nodes, now, allPrepared()); err == nil || now.Format != 2 || now.Admits(v1) {
			t.Errorf("after the finish, %+v goes from %+v to %v", how, now, target)
		}
	}
}

func TestACrashUnderAnEarlierRosterIsNotBlamedOnTheProgramOfThisOne(t *testing.T) {
	back := &roster.Roster{Version: 3, Nodes: nodes.Nodes}
	for version, want := range map[uint64]bool{2: false, 3: true} {
		a := Answers{"aggregator-0-0": {Roster: version, Crashed: "exit status 2"}}
		if got := a.crashesBelieved(back); got != want {
			t.Errorf("under roster %d, believed is %t", version, got)
		}
	}
}

func TestASeatOnDoubtfulDataCountsAsAbsentWhileRoundsRun(t *testing.T) {
	a := allPrepared()
	a["certifier-2"].Doubtful = true
	for without, needs := range map[string]string{"": "--without certifier-2", "certifier-0 certifier-1": "--without certifier-2", "certifier-2": ""} {
		_, err := Options{Without: strings.Fields(without)}.judgePrepared(nodes, a)
		if (err == nil) != (needs == "") || err != nil && (!strings.Contains(err.Error(), needs) || !strings.Contains(err.Error(), "intact data")) {
			t.Errorf("without %q, it says %v", without, err)
		}
	}
	for _, n := range nodes.Aggregators() {
		a[n.Name].Ready = false
	}
	if awaited, err := (Options{Back: true, Without: []string{"certifier-0", "certifier-1"}}).judgePrepared(nodes, a); awaited != "" || err != nil {
		t.Errorf("it bars the way back from a program that certifies nothing: %q, %v", awaited, err)
	}
}

func TestTheWayBackWaitsOnlyForGroupsThatStillServe(t *testing.T) {
	unready, unstaged := &upgrade.Answer{}, &upgrade.Answer{Ready: true, Problem: "it is not staged"}
	for name, c := range map[string]struct {
		replicas       *upgrade.Answer // all those of shard 0
		without, needs string
	}{
		"they are down":               {nil, "", ""},
		"they never finish a start":   {unready, "", ""},
		"they serve, and would stop":  {unstaged, "", "most replicas of shard 0"},
		"the operator lets them stop": {unstaged, "aggregator-0-0 aggregator-0-1", ""},
	} {
		a := allPrepared()
		for _, n := range nodes.Replicas(0) {
			a[n.Name] = c.replicas
		}
		awaited, err := Options{Back: true, Without: strings.Fields(c.without)}.judgePrepared(nodes, a)
		if awaited != "" || (err == nil) != (c.needs == "") || err != nil && !strings.Contains(err.Error(), c.needs) {
			t.Errorf("%s: waits for %q, and says %v", name, awaited, err)
		}
	}
}
