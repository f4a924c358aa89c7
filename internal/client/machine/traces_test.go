package machine

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/proof"
)

const tracesPath = "../../../test/vectors/requests.json"

var update = flag.Bool("update", false, "record what the machine does as the traces' right results")

// traces is the file, which docs/reference/requests.md describes.
type traces struct {
	Version int     `json:"version"`
	Traces  []trace `json:"traces"`
}

type trace struct {
	Name            string  `json:"name"`
	Gateways        int     `json:"gateways"`
	RoundMs         int64   `json:"round_ms"`
	Random          float64 `json:"random"`
	Credit          int32   `json:"credit"`
	RetryOverloaded bool    `json:"retry_overloaded"`
	Steps           []step  `json:"steps,omitempty"`
}

type step struct {
	AtMs    int64  `json:"at_ms"`
	Request int    `json:"request,omitempty"`
	Event   string `json:"event"`

	Lookup        bool   `json:"lookup,omitempty"`
	State         byte   `json:"state,omitempty"`
	Payload       byte   `json:"payload,omitempty"`
	LastRound     uint64 `json:"last_round,omitempty"`
	UntilAccepted bool   `json:"until_accepted,omitempty"`
	Carrier       string `json:"carrier,omitempty"`
	MayUseHTTPS   bool   `json:"may_use_https,omitempty"`
	TimeoutMs     int64  `json:"timeout_ms,omitempty"`
	Patient       bool   `json:"patient,omitempty"`
	Called        bool   `json:"called,omitempty"`
	Gateway       int    `json:"gateway,omitempty"`

	Try          int    `json:"try,omitempty"`
	Deadline     uint64 `json:"deadline,omitempty"`
	RoundTripMs  int64  `json:"round_trip_ms,omitempty"`
	ExpectMs     int64  `json:"expect_ms,omitempty"`
	Unsent       bool   `json:"unsent,omitempty"`
	Refusal      string `json:"refusal,omitempty"`
	RetryAfterMs int64  `json:"retry_after_ms,omitempty"`
	Busy         bool   `json:"busy,omitempty"`
	NotLogged    bool   `json:"not_logged,omitempty"`
	HTTPSRoom    bool   `json:"https_room,omitempty"`
	Finding      string `json:"finding,omitempty"`

	Actions  []string `json:"actions"`
	WakeMs   int64    `json:"wake_ms,omitempty"`
	MinRound uint64   `json:"min_round,omitempty"`
}

var (
	eventNames   = strings.Fields("tick cancel missed ready key heard cookie notice part silent stale lost inconclusive overdue refused answered")
	carrierNames = strings.Fields("datagram https stream")
	findingNames = strings.Fields("bound absent pending unproven lapsed")
	outcomeNames = strings.Fields("unfinished answer accepted refused unknown sent_before")
)

func ms(n int64) time.Duration { return time.Duration(n) * time.Millisecond }

// play returns the trace's steps with the results that the machine gives.
func (tr trace) play() []step {
	c := NewClient(Settings{tr.Gateways, ms(tr.RoundMs), tr.RetryOverloaded, func() float64 { return tr.Random }, new(Sent)})
	c.budget.earn(tr.Credit)
	requests, steps := map[int]*Request{}, slices.Clone(tr.Steps)
	for i := range steps {
		s := &steps[i]
		s.Actions, s.WakeMs, s.MinRound = []string{}, 0, 0
		if s.Event == "start" {
			requests[s.Request] = new(Request)
			requests[s.Request].Start(c, ms(s.AtMs), &Ask{
				s.Lookup, proof.Hash{s.State}, proof.Hash{s.Payload}, s.LastRound, s.UntilAccepted,
				Carrier(slices.Index(carrierNames, s.Carrier)), s.MayUseHTTPS, ms(s.TimeoutMs), s.Patient, s.Called, s.Gateway,
			})
			s.MinRound = requests[s.Request].MinRound
		}
		r := requests[s.Request]
		if s.AtMs < 0 { // in a new step: whenever the request wakes
			s.AtMs = r.Wake().Milliseconds()
		}
		if s.Event != "start" {
			r.Step(ms(s.AtMs), &Event{
				EventKind(slices.Index(eventNames, s.Event)), s.Try, s.Deadline, ms(s.RoundTripMs), ms(s.ExpectMs), s.Unsent,
				pb.Refusal(pb.Refusal_value["REFUSAL_"+strings.ToUpper(s.Refusal)]), ms(s.RetryAfterMs), s.Busy, s.NotLogged, s.HTTPSRoom,
				Finding(slices.Index(findingNames, s.Finding)), proof.Hash{s.Payload},
			})
		}
		for a, ok := r.Next(); ok; a, ok = r.Next() {
			s.Actions = append(s.Actions, describe(a, r.Ending))
		}
		if r.Wake() != Never {
			s.WakeMs = r.Wake().Milliseconds()
		}
	}
	return steps
}

func describe(a Action, end Ending) string {
	switch {
	case a.Kind == Open:
		return fmt.Sprintf("open %d %s %d", a.Try, carrierNames[a.Carrier], a.Gateway)
	case a.Kind == CheckRounds:
		return fmt.Sprint("check_rounds ", a.Gateway)
	case a.Kind == Finish && end.Refusal != 0:
		return fmt.Sprintf("finish %s %s", outcomeNames[end.Outcome], strings.ToLower(strings.TrimPrefix(end.Refusal.String(), "REFUSAL_")))
	case a.Kind == Finish:
		return "finish " + outcomeNames[end.Outcome]
	}
	return fmt.Sprint(map[ActionKind]string{Send: "send ", Repeat: "repeat ", Close: "close "}[a.Kind], a.Try)
}

func oneLine(v any) string {
	b, _ := json.Marshal(v) // these types cannot fail
	return string(b)
}

// record writes one step on each line, so that a change of behaviour reads well as a diff.
func record(file traces) error {
	var all []string
	for _, tr := range file.Traces {
		var lines []string
		for _, s := range tr.play() {
			lines = append(lines, "    "+oneLine(s))
		}
		tr.Steps = nil
		all = append(all, fmt.Sprintf("  %s,\"steps\":[\n%s\n  ]}", strings.TrimSuffix(oneLine(tr), "}"), strings.Join(lines, ",\n")))
	}
	return os.WriteFile(tracesPath, fmt.Appendf(nil, "{\"version\":%d,\"traces\":[\n%s\n]}\n", file.Version, strings.Join(all, ",\n")), 0o600)
}

func TestTheMachineFollowsTheTraces(t *testing.T) {
	text, err := os.ReadFile(tracesPath)
	if err != nil {
		t.Fatal(err)
	}
	var file traces
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&file); err != nil || file.Version != 1 || len(file.Traces) == 0 {
		t.Fatalf("version %d, %d traces, %v", file.Version, len(file.Traces), err)
	}
	if *update {
		if err := record(file); err != nil {
			t.Fatal(err)
		}
		return
	}
	for _, tr := range file.Traces {
		for i, got := range tr.play() {
			if want := tr.Steps[i]; oneLine(got) != oneLine(want) {
				t.Errorf("%s, step %d:\n got %s\nwant %s", tr.Name, i, oneLine(got), oneLine(want))
				break
			}
		}
	}
}
