package newlog

import (
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
)

func TestALookThatWaitsOnStoppedRoundsNamesTheOtherReplicasThatAreDown(t *testing.T) {
	w, waiting := simloop.New(1, simloop.Options{Shards: 3}), ""
	cfg := Config{Genesis: w.Genesis, Down: []string{"aggregator-1-0"}, Waiting: func(what string) { waiting = what }}
	l := &looker{task: newTask(w.AddStub(roster.OperatorName, func(roster.Node, any) {}).Env, cfg), shards: []uint16{0}}
	w.Run(time.Minute)
	for seat := range roster.Seats {
		l.survey.reports[seat] = report{Knowledge: &certifier.Knowledge{Member: true, Silent: []uint16{0}}, until: time.Hour}
	}
	if l.review(); l.ended || !strings.Contains(waiting, "aggregator-1-0") {
		t.Errorf("it is %q", waiting)
	}
}
