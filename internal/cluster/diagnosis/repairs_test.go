package diagnosis

import (
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

func TestRepairsAreShownOnTheWordOfThreeSeats(t *testing.T) {
	const down = "warning node_down aggregator-1-1"
	at := func(stage wire.RepairStage) wire.Repairs {
		return wire.Repairs{Places: []wire.Repair{{Shard: 1, Index: 1, Stage: stage, Silent: 11 * time.Minute}}}
	}
	for _, c := range []struct {
		seats      string
		said       wire.Repairs
		want, text string
	}{
		{"certifier-[01]", at(wire.AwaitsOnlyCopy), down, ""},
		{"certifier-[01]", wire.Repairs{Spareless: []uint16{0}}, down, ""},
		{"certifier-[012]", at(wire.AwaitsSilence), down, "a spare takes each replica's place once that has been silent for 10m"},
		{"certifier-[012]", at(wire.AwaitsLearner), down + "; warning repairing aggregator-1-1", `11m0s, and learner-1-1 is taking its place: "copying leaves: 40%"`},
		{"certifier-[012]", at(wire.AwaitsOnlyCopy), down + "; warning repair_blocked aggregator-1-1", "recover --shard 1"},
		{"certifier-[012]", at(wire.AwaitsSpare), down + "; warning repair_blocked aggregator-1-1", "no machine can take its place"},
		{"certifier-[012]", wire.Repairs{Spareless: []uint16{0, 1}}, down + "; warning no_spare", "shard 0-1"},
	} {
		w := newWorld(3, 0)
		w.Roster.Machines = []roster.Machine{{Name: "idle"}}
		w.kill("aggregator-1-1", wire.KnockUnreachable)
		if strings.Contains(c.text, "recover") { // a leader would have the spends
			w.Reports["aggregator-1-0"].Leader = false
		}
		if len(c.said.Places) > 0 && c.said.Places[0].Stage == wire.AwaitsLearner {
			w.Roster.Put(roster.NewNode(roster.Learner, 1, 1))
			w.Reports["learner-1-1"] = &Report{Status: wire.Status{Doing: "copying leaves: 40%"}, Symptoms: []wire.Symptom{{Kind: wire.Unready}}}
		}
		for _, seat := range w.nodes(c.seats) {
			w.Reports[seat.Name].Repairs = c.said
		}
		problems := Diagnose(w.Facts).Problems
		last := problems[len(problems)-1]
		if got := brief(problems); got != c.want || !strings.Contains(last.Cause+last.Next, c.text) {
			t.Errorf("if %s say %+v, it finds %q: %s %s", c.seats, c.said, got, last.Cause, last.Next)
		}
	}
}

// The seats report every two seconds, and may just then have found no replica level with their mark.
func TestAShardWithALeaderIsNotSaidToLackItsSpends(t *testing.T) {
	w := newWorld(3, 0)
	w.Roster.Machines = []roster.Machine{{Name: "idle"}}
	w.kill("aggregator-1-1", wire.KnockUnreachable)
	w.Roster.Put(roster.NewNode(roster.Learner, 1, 1))
	w.Reports["learner-1-1"] = &Report{Status: wire.Status{Ready: true}}
	for _, seat := range w.nodes("certifier-*") {
		w.Reports[seat.Name].Repairs = wire.Repairs{Places: []wire.Repair{{Shard: 1, Index: 1, Stage: wire.AwaitsOnlyCopy, Silent: time.Hour}}}
	}
	if got, want := brief(Diagnose(w.Facts).Problems), "warning node_down aggregator-1-1; warning repairing aggregator-1-1"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
