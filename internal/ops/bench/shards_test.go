package bench

import (
	"bytes"
	"encoding/json"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
)

func TestAWindowShowsWhichShardWasSick(t *testing.T) {
	var reports []*Report
	for range 2 {
		f := newFake()
		f.tamper = func(r *client.Result) {
			if now := time.Since(f.start); r.StateID[0]>>6 == 2 && now > 3*time.Second && now <= 6*time.Second {
				*r = client.Result{Tag: r.Tag, Outcome: client.Expired}
			}
		}
		var file bytes.Buffer
		if err := f.run(t, Config{Rate: 2000, Duration: 9 * time.Second}, maxInFlight, 0).Write(&file); err != nil {
			t.Fatal(err)
		}
		report, err := ParseReport(file.Bytes())
		if err != nil {
			t.Fatal(err)
		}
		reports = append(reports, report)
	}
	merged, err := Merge(reports...)
	if err != nil {
		t.Fatal(err)
	}
	during, after := merged.Window(3, 6), merged.Window(6, 9)
	if len(during.Shards) != 4 {
		t.Fatalf("the window has %d shards", len(during.Shards))
	}
	for i, shard := range during.Shards {
		near(t, "a shard's spends", shard.Offered, 3000, 0.1)
		if sick := shard.Number == 2; sick != (shard.P99 == nil) || sick != (shard.Expired == during.Expired) || after.Shards[i].P99 == nil {
			t.Errorf("shard %d: %v, and then %v", shard.Number, shard.Figures, after.Shards[i].Figures)
		}
	}
}

func TestAVersion1ReportStillMerges(t *testing.T) {
	report := newFake().run(t, Config{Rate: 100, Duration: 2 * time.Second}, maxInFlight, 0)
	type second struct {
		Fresh *Tally `json:"fresh"`
	}
	file, err := json.Marshal(map[string]any{
		"bench_report": 1, "network": report.Network, "runs": report.Runs, "start": report.Start, "duration_ns": report.Duration,
		"kinds": report.Kinds[:11], "seconds": []second{{&report.Seconds[0].Fresh}, {&report.Seconds[1].Fresh}},
	})
	if err != nil {
		t.Fatal(err)
	}
	old, err := ParseReport(file)
	if err != nil {
		t.Fatal(err)
	}
	report.Runs[0][0]++
	merged, err := Merge(old, report)
	if err != nil {
		t.Fatal(err)
	}
	if s := merged.Summary(); s.Fresh != 400 || s.Lookups.Offered != 120 || s.Shards != nil {
		t.Errorf("got\n%v", s)
	}
}

func TestItWaitsForANewNetworkToNameItsShards(t *testing.T) {
	f := newFake()
	f.cutAfter = 3 * time.Second
	if s := f.run(t, Config{Rate: 100, Duration: time.Second}, maxInFlight, 0).Summary(); s.Certified != 100 || len(s.Shards) != 4 {
		t.Error(s)
	}
}
