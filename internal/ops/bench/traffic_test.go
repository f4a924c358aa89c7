package bench

import (
	"cmp"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
)

func parsed[T any](t *testing.T, parse func(string) (T, error), texts ...string) (all []T) {
	t.Helper()
	for _, text := range texts {
		value, err := parse(text)
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, value)
	}
	return all
}

func TestASurgeRaisesSpendsAndSharesButNotRates(t *testing.T) {
	s := newFake().run(t, Config{
		Rate: 1000, Duration: 12 * time.Second,
		Bursts: parsed(t, ParseBurst, "times=4,at=3s,for=4s", "times=2,at=6s,for=2s"),
		Reads:  parsed(t, ParseReads, "recent=0,unspent=1,old=2000/s")[0],
	}, maxInFlight, 0).Summary()
	for i, times := range []float64{1, 1, 1, 4, 4, 4, 5, 2, 1, 1, 1, 1} {
		near(t, "spends", s.Seconds[i].Offered, 1000*times, 0.12)
		near(t, "unspent lookups", s.Seconds[i].Lookups.Unspent, 1000*times, 0.12)
		near(t, "old lookups", s.Seconds[i].OldLookups.Spent, 2000, 0.12)
	}
	if s.Certified != 26_000 || s.Lookups.Offered != 50_000 || s.Wrong != 0 {
		t.Error(s)
	}
}

func TestBurstsAreDrawnFromTheirRanges(t *testing.T) {
	c := Config{Rate: 100, Duration: 10 * time.Minute, Bursts: parsed(t, ParseBurst, "times=2..4,for=0s..1s,gap=1s..4s")}
	// A burst adds 100 spends on average, and there is one every 3 s.
	near(t, "spends", newFake().run(t, c, maxInFlight, 0).Summary().Certified, 60_000+200*100, 0.05)
}

func TestAnUploadComesAtOnceOnOneConnection(t *testing.T) {
	f := newFake()
	c := Config{Rate: 10, Duration: 5 * time.Second, Connections: 50, Uploads: parsed(t, ParseUpload, "spends=3000,at=2500ms")}
	s := f.run(t, c, maxInFlight, 0).Summary()
	busiest := 0
	for _, conn := range f.connections {
		busiest = max(busiest, conn.requests)
	}
	if s.Certified != 3050 || s.Seconds[2].Offered < 3000 || *s.Seconds[2].P50 > 503 || busiest < 3000 {
		t.Errorf("the busiest connection had %d requests\n%v", busiest, s)
	}
}

func TestReplaysAreOfOldSpendsAndAreChecked(t *testing.T) {
	c := Config{Rate: 500, Duration: 30 * time.Second, Reads: parsed(t, ParseReads, "old=0,replay=200/s")[0]}
	s := newFake().run(t, c, maxInFlight, 0).Summary()
	if s.Replays.Offered+s.OldLookups.Offered != 6000 || s.Seconds[9].Replays.Offered != 0 || s.Wrong != 0 {
		t.Error(s)
	}
	near(t, "replays", s.Replays.Certified, 4000, 0.05)

	f := newFake()
	f.tamper = func(r *client.Result) {
		if r.Outcome == client.Certified && r.AsOfRound > r.Round+8 {
			r.Round++
		}
	}
	if s := f.run(t, c, maxInFlight, 0).Summary(); s.Replays.Wrong != s.Replays.Offered || s.Wrong != s.Replays.Wrong {
		t.Error(s)
	}
}

func TestRefusedPollsAboutAcceptedSpendsShowInTheirSecond(t *testing.T) {
	f := newFake()
	f.phase = 500 * time.Millisecond
	f.tamper = func(r *client.Result) {
		if r.Outcome == client.Unspent && time.Since(f.start) == 3*time.Second {
			*r = client.Result{Tag: r.Tag, Outcome: client.Refused, Refusal: client.Overloaded}
		}
	}
	s := f.run(t, Config{Rate: 400, Duration: 6 * time.Second, Unruly: 1, UnrulyHabits: []string{"poll"}}, maxInFlight, 0).Summary()
	near(t, "refused polls", s.Seconds[3].AcceptedPolls.Refused, 200, 0.25)
	if s.AcceptedPolls.Refused != s.Seconds[3].AcceptedPolls.Offered {
		t.Error(s)
	}
}

func TestBadTrafficIsExplained(t *testing.T) {
	for text, want := range map[string]string{
		"times=2,for=1s":            "needs at=",
		"times=2,gap=1s":            "needs for=",
		"times=NaN,for=1s,gap=1s":   "needs times=",
		"times=4..2,for=1s,gap=1s":  "needs times=",
		"times=2,for=1s,at=1m":      "within --duration",
		"times=2,for=1s,gap=1ns":    "gap= must be",
		"times=2,for=1s,gap=3..10s": "not a value or a range",
		"speed=2":                   "not one of",
	} {
		b, err := ParseBurst(text)
		err = cmp.Or(err, Config{Rate: 1, Duration: time.Minute, Bursts: []Burst{b}}.Check())
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
}

func TestLanesShareOutAllTheConnections(t *testing.T) {
	const lanes = 3
	c, rng, laneOf := newConnections(400, 0.25), rand.New(rand.NewPCG(1, 1)), map[*connection]int{}
	shared := map[*connection]bool{}
	for i := range 100_000 {
		conn := c.pick(rng, part{i % lanes, lanes})
		if lane, used := laneOf[conn]; used && lane != i%lanes {
			shared[conn] = true
		}
		laneOf[conn] = i % lanes
	}
	if len(laneOf) != 400 || len(shared) != 1 { // the callers have one busy connection, which is too few to divide
		t.Errorf("%d connections were used, and %d by several lanes", len(laneOf), len(shared))
	}
}
