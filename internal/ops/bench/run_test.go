package bench

import (
	"bytes"
	"encoding/json"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

// All waits here are on synctest's clock, so they do not depend on the machine.

func near[T uint64 | int | float64](t *testing.T, what string, got T, want, tolerance float64) {
	t.Helper()
	if math.Abs(float64(got)-want) > tolerance*want {
		t.Errorf("%s is %v, want about %v", what, got, want)
	}
}

func (c Counts) settled() bool {
	return c.Offered == c.Certified+c.Conflicts+c.Expired+c.Refused+c.Unknown+c.Wrong+c.Spent+c.Unspent
}

func TestDefaultMix(t *testing.T) {
	f := newFake()
	s := f.run(t, Config{Rate: 1000, Duration: 90 * time.Second, Connections: 400, CallShare: 0.25}, maxInFlight, 0).Summary()
	if s.Fresh != 90_000 || s.Certified != 90_000 || len(f.leaves) != 91_000 || s.Conflicts != s.Rivals.Offered || s.Wrong != 0 || !s.settled() {
		t.Fatalf("%d leaves after\n%v", len(f.leaves), s)
	}
	if s.Retries.Certified+s.Retries.Conflicts != s.Retries.Offered || s.Lookups.Offered != 27_000 || !s.Lookups.settled() {
		t.Errorf("retries or lookups went missing:\n%v", s)
	}
	near(t, "rivals", s.Rivals.Offered, 900, 0.2)
	near(t, "retries", s.Retries.Offered, 1800, 0.1)
	near(t, "old lookups", s.OldLookups.Spent, 2700, 0.1)
	near(t, "unspent lookups", s.Lookups.Unspent, 0.45*27_000, 0.05)
	near(t, "rate", s.Rate, 1000, 0.001)
	near(t, "p50", *s.P50, 500, 0.02)
	near(t, "p99", *s.P99, 990, 0.01)
	if len(s.Minutes) != 2 || len(s.Seconds) != 90 || s.Minutes[0].Offered+s.Minutes[1].Offered != s.Fresh {
		t.Errorf("%d minutes and %d seconds", len(s.Minutes), len(s.Seconds))
	}

	near(t, "owners", len(f.owners), 72_000, 0.02)
	var loads []int
	all, calls := 0, 0
	for _, c := range f.connections {
		loads, all = append(loads, c.requests), all+c.requests
		if c.calls {
			calls += c.requests
		}
	}
	near(t, "calls", calls, 0.25*float64(all), 0.03)
	slices.Sort(loads)
	if loads[len(loads)-1] < 10*loads[len(loads)/2] {
		t.Errorf("the busiest connection has %d requests, and the median %d", loads[len(loads)-1], loads[len(loads)/2])
	}
}

func TestSameSeedSameScheduleNewStates(t *testing.T) {
	f, c := newFake(), Config{Rate: 300, Duration: 5 * time.Second, Seed: 9}
	first, second := f.run(t, c, maxInFlight, 0).Summary(), f.run(t, c, maxInFlight, 0).Summary()
	if len(f.leaves) != 1000+2*1500 || second.Wrong != 0 {
		t.Errorf("%d leaves and %d wrong answers after two runs", len(f.leaves), second.Wrong)
	}
	for i := range first.Seconds {
		if first.Seconds[i].Offered != second.Seconds[i].Offered {
			t.Errorf("second %d differs", i)
		}
	}
}

// A closed loop would stop sending during the stall, and hide it.
func TestAStallShowsInFull(t *testing.T) {
	f := newFake()
	f.stall = func(now time.Duration) bool { return now > 10*time.Second && now < 15*time.Second }
	r := f.run(t, Config{Rate: 500, Duration: 20 * time.Second}, maxInFlight, 0)
	stalled := r.Period(10, 15)
	near(t, "spends in the stall", stalled.Offered, 2500, 0.06)
	near(t, "their longest wait", *stalled.Max, 5000, 0.01)
	near(t, "the longest wait before", *r.Period(0, 10).Max, 1000, 0.01)
	if got := r.Period(11, 15).Proofs; got != 0 {
		t.Errorf("%d proofs arrived during the stall", got)
	}
}

func TestUnansweredSpendsAreEndlessWaits(t *testing.T) {
	for _, outcome := range []client.Outcome{client.Refused, client.Expired, client.Unknown} {
		f, n := newFake(), 0
		f.tamper = func(r *client.Result) {
			n++
			if n%30 == 0 {
				*r = client.Result{Tag: r.Tag, Outcome: outcome, Refusal: client.Overloaded}
			}
		}
		s := f.run(t, Config{Rate: 500, Duration: 5 * time.Second}, maxInFlight, 0).Summary()
		encoded, err := json.Marshal(s)
		if err != nil || s.P50 == nil || !bytes.Contains(encoded, []byte(`"p99_ms":null,"max_ms":null,"fresh"`)) || !s.settled() {
			t.Errorf("%v: %v\n%v", outcome, err, s)
		}
		if s.Refusals["overloaded"] != s.Refused || s.Refused+s.Expired+s.Unknown == 0 {
			t.Errorf("%v: refusals are %v\n%v", outcome, s.Refusals, s)
		}
	}
}

func TestEveryLieIsCaught(t *testing.T) {
	seen := map[proof.Hash]bool{}
	when := func(outcome client.Outcome, change func(*client.Result)) func(*client.Result) {
		return func(r *client.Result) {
			if r.Outcome == outcome {
				change(r)
			}
		}
	}
	for want, lie := range map[string]func(*client.Result){
		"two bindings": when(client.Certified, func(r *client.Result) {
			if seen[r.StateID] {
				r.Round++
			}
			seen[r.StateID] = true
		}),
		"never signed":          when(client.Conflict, func(r *client.Result) { r.Payload[31]++ }),
		"no rival":              when(client.Certified, func(r *client.Result) { r.Outcome = client.Conflict }),
		"before the run":        when(client.Certified, func(r *client.Result) { r.Round = 3 }),
		"refused as invalid":    when(client.Certified, func(r *client.Result) { r.Outcome, r.Refusal = client.Refused, client.Invalid }),
		"nobody spent":          when(client.Unspent, func(r *client.Result) { r.Outcome = client.Spent }),
		"spent state is unspe":  when(client.Spent, func(r *client.Result) { r.Outcome = client.Unspent }),
		"another binding":       when(client.Spent, func(r *client.Result) { r.Payload[0]++ }),
		"two certified headers": when(client.Spent, func(r *client.Result) { r.Checkpoint = new(*r.Checkpoint); r.Checkpoint.Time++ }),
	} {
		f := newFake()
		f.tamper = lie
		s := f.run(t, Config{Rate: 500, Duration: 5 * time.Second}, maxInFlight, 0).Summary()
		if s.Wrong == 0 || !strings.Contains(s.String(), want) {
			t.Errorf("want %q in\n%v", want, s)
		}
	}
}

func TestTwoWinnersOfARaceAreCaught(t *testing.T) {
	e := expectation{kind: rival, contest: &contest{payloads: []proof.Hash{{1}, {2}}}}
	first := e.fault(&client.Result{Outcome: client.Certified, Payload: proof.Hash{1}, Round: 5}, 0)
	second := e.fault(&client.Result{Outcome: client.Certified, Payload: proof.Hash{2}, Round: 5}, 0)
	if first != "" || second == "" {
		t.Errorf("the faults are %q and %q", first, second)
	}
}

func TestAnswersThatDoNotVerifyAreWrong(t *testing.T) {
	f := newFake()
	f.tamper = func(*client.Result) { f.unverified = 2 }
	if s := f.run(t, Config{Rate: 10, Duration: time.Second}, maxInFlight, 0).Summary(); s.Wrong != 2 {
		t.Errorf("%d wrong", s.Wrong)
	}
}

func TestBacklogIsBoundedAndCounted(t *testing.T) {
	f := newFake()
	f.stall = func(time.Duration) bool { return true }
	s := f.run(t, Config{Rate: 1000, Duration: time.Minute}, 100, 2*time.Second).Summary()
	if len(f.waiting) != 100 || s.Unsent == 0 || s.Unknown != s.Offered || !s.Interrupted || s.P50 != nil {
		t.Errorf("%d spends reached the network\n%v", len(f.waiting), s)
	}
	near(t, "duration", s.Duration, 2, 0.02)
}

func TestHostileSpendsAreCountedApart(t *testing.T) {
	c := Config{Rate: 90, Duration: 15 * time.Second, Hostile: 0.1, PrefixBits: 6}
	f := newFake()
	f.signatures = true
	s := f.run(t, c, maxInFlight, 0).Summary()
	if s.Certified != 1350 || s.Refused != 0 || s.Wrong != 0 || s.Hostile["forged"].Refused != 30 {
		t.Fatal(s)
	}
	for _, name := range []string{"replayed", "clash", "full", "prefix"} {
		if s.Hostile[name].Certified != 30 {
			t.Errorf("%s: %v", name, s.Hostile[name])
		}
	}
	if added := len(f.leaves) - 1000 - 1350; added <= 90 || added >= 120 {
		t.Errorf("%d hostile leaves: some of the 120 spends should be replays", added)
	}
	c.HostileKinds = []string{"forged"}
	if s := newFake().run(t, c, maxInFlight, 0).Summary(); s.Wrong != 150 {
		t.Errorf("a network that takes forgeries gave %d wrong answers", s.Wrong)
	}
}

func TestHistoryHasEveryRequestAndAnswer(t *testing.T) {
	var out bytes.Buffer
	s := newFake().run(t, Config{Rate: 200, Duration: 4 * time.Second, History: &out, HistoryProofs: true}, maxInFlight, 0).Summary()
	counts, open, rounds := map[string]uint64{}, map[uint64]bool{}, map[uint64]bool{}
	for text := range bytes.Lines(out.Bytes()) {
		var l struct {
			Event     string
			ID, Round uint64
			AsOf      uint64     `json:"as_of_round"`
			StateID   proof.Hash `json:"state_id"`
			Spend     *proof.Spend
			Proof     proof.HexBytes
		}
		if err := json.Unmarshal(text, &l); err != nil {
			t.Fatalf("%v in %s", err, text)
		}
		counts[l.Event]++
		switch l.Event {
		case "checkpoint":
			rounds[l.Round] = true
		case "send":
			open[l.ID] = true
			if l.Spend != nil && l.Spend.StateID() != l.StateID {
				t.Fatalf("another state ID in %s", text)
			}
		case "result":
			if !open[l.ID] || !rounds[l.AsOf] || len(l.Proof) == 0 {
				t.Fatalf("no request, checkpoint or proof for %s", text)
			}
			delete(open, l.ID)
		}
	}
	spends := s.Offered + s.Retries.Offered
	if len(open) > 0 || counts["send"] != spends+s.Lookups.Offered || counts["accepted"] != spends || counts["start"] != 1 || counts["end"] != 1 {
		t.Errorf("lines are %v after\n%v", counts, s)
	}
}

func TestHistoryCanKeepToSomeSubtrees(t *testing.T) {
	var out bytes.Buffer
	newFake().run(t, Config{Rate: 200, Duration: time.Second, History: &out, HistorySubtrees: 128}, maxInFlight, 0)
	counts := map[string]int{}
	for text := range bytes.Lines(out.Bytes()) {
		var l struct {
			Event   string
			StateID proof.Hash `json:"state_id"`
		}
		if err := json.Unmarshal(text, &l); err != nil || l.StateID[0] >= 128 {
			t.Fatalf("%s (%v)", text, err)
		}
		counts[l.Event]++
	}
	if counts["send"] == 0 || counts["result"] != counts["send"] {
		t.Errorf("lines are %v", counts)
	}
}

func TestCheckNamesTheFlag(t *testing.T) {
	for flag, spoil := range map[string]func(*Config){
		"--rate":           func(c *Config) { c.Rate = math.NaN() },
		"--duration":       func(c *Config) { c.Duration = -time.Second },
		"send nothing":     func(c *Config) { c.Rate = 0.1 },
		"--connections":    func(c *Config) { c.Connections, c.CallShare = 1, 0.5 },
		"--call-share":     func(c *Config) { c.CallShare = 80 },
		"--hostile ":       func(c *Config) { c.Hostile = 1 },
		"--hostile-kinds ": func(c *Config) { c.Hostile, c.HostileKinds = 0.1, []string{"fresh"} },
	} {
		c := Config{Rate: 1, Duration: time.Second}
		spoil(&c)
		if c.Check() == nil || !strings.Contains(c.Check().Error(), flag) {
			t.Errorf("got %v, want %q", c.Check(), flag)
		}
	}
}

// Operators tell an answered deadline from a timeout by these two counts.
func TestAnExpiryWithoutAProofCountsAsExpired(t *testing.T) {
	f := newFake()
	f.tamper = func(r *client.Result) {
		if r.Outcome == client.Certified {
			*r = client.Result{Tag: r.Tag, Outcome: client.Unknown, Unproven: true}
		}
	}
	if s := f.run(t, Config{Rate: 500, Duration: 5 * time.Second}, maxInFlight, 0).Summary(); s.Expired == 0 || s.Unknown != 0 {
		t.Errorf("%v", s)
	}
	forgery := expectation{kind: forged}
	if forgery.fault(&client.Result{Outcome: client.Unknown, Unproven: true}, 0) == "" {
		t.Error("a forged spend may expire")
	}
}
