package bench

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

func TestPercentilesAreNeverLowAndAlwaysClose(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, n := range []int{1, 2, 99, 100, 101, 5000} {
		var h Histogram
		waits := make([]time.Duration, n)
		for i := range waits {
			waits[i] = time.Duration(rng.Int64N(1 << (10 + rng.IntN(30))))
			h.record(waits[i])
		}
		slices.Sort(waits)
		for percent := 1; percent <= 100; percent++ {
			want := float64(waits[(n*percent+99)/100-1]) / 1e6
			if got := *h.percentile(uint64(percent), uint64(n)); got < want || got > want*1.004+0.03 {
				t.Fatalf("p%d of %d is %v, want %v", percent, n, got, want)
			}
		}
		if h.percentile(100, uint64(n+1)) != nil || (h.percentile(99, uint64(n+1)) == nil) != (n < 99) {
			t.Errorf("one unanswered among %d is ranked wrongly", n+1)
		}
	}
}

// randomReports records the same results in parts, and all together in whole.
func randomReports(parts int) (whole *Report, each []*Report) {
	c := Config{Network: &proof.Network{}, Duration: 70 * time.Second}
	whole = newReport(c)
	for range parts {
		each = append(each, newReport(c))
	}
	for _, r := range append(each, whole) {
		r.divide(proof.EvenCut(3))
	}
	rng := rand.New(rand.NewPCG(2, 2))
	for range 20_000 {
		e := expectation{kind: kind(rng.IntN(1 + rng.IntN(int(kinds)))), at: time.Duration(rng.Int64N(int64(c.Duration)))}
		e.subtree = uint8(rng.Uint32())
		result := client.Result{Outcome: client.Certified}
		if rng.IntN(200) == 0 {
			result = client.Result{Outcome: client.Refused, Refusal: client.Full}
		}
		wait := time.Duration(rng.ExpFloat64() * 1e9)
		for _, r := range []*Report{whole, each[rng.IntN(parts)]} {
			r.update(&e, (*Tally).countOffered)
			r.record(&e, &result, e.at+wait)
			r.SendLag.record(wait / 1000)
			r.FirstProof, r.LastProof = 1, 2
		}
	}
	return whole, each
}

func TestMergedFilesEqualOneRun(t *testing.T) {
	whole, parts := randomReports(3)
	for i, part := range parts {
		var file bytes.Buffer
		err := part.Write(&file)
		if err != nil {
			t.Fatal(err)
		}
		parts[i], err = ParseReport(file.Bytes())
		if err != nil {
			t.Fatal(err)
		}
	}
	merged, err := Merge(parts...)
	if err != nil || !reflect.DeepEqual(merged.Summary(), whole.Summary()) {
		t.Fatalf("%v: got\n%v\nwant\n%v", err, merged.Summary(), whole.Summary())
	}
}

func TestMergeLinesUpAndRefuses(t *testing.T) {
	_, parts := randomReports(2)
	a, b := parts[0], parts[1]
	b.Start = a.Start.Add(2100 * time.Millisecond)
	merged, err := Merge(b, a)
	if err != nil || len(merged.Seconds) != 72 || merged.Period(2, 3).Offered != a.Period(2, 3).Offered+b.Period(0, 1).Offered {
		t.Fatalf("a later start is not lined up: %v", err)
	}
	if _, err := Merge(merged, a); err == nil {
		t.Error("merged a run twice")
	}
	b.Start = a.Start.Add(time.Hour)
	if _, err := Merge(a, b); err == nil {
		t.Error("merged runs that did not overlap")
	}
	b.Start, b.Network = a.Start, proof.Hash{1}
	if _, err := Merge(a, b); err == nil {
		t.Error("merged two networks")
	}
}

func TestOutputReplacesOnlyItsOwnKind(t *testing.T) {
	report, _ := json.Marshal(newReport(Config{Network: &proof.Network{}}))
	for contents, replaced := range map[string]bool{
		"": true, string(report): true, `{"event":"start","version":1}`: true,
		string(new(proof.Network).Encode()): false, "notes": false,
	} {
		path := filepath.Join(t.TempDir(), "file")
		if err := os.WriteFile(path, []byte(contents), 0o600); err != nil {
			t.Fatal(err)
		}
		f, err := CreateOutput(path)
		if err == nil {
			f.Close()
		}
		if after, _ := os.ReadFile(path); (err == nil) != replaced || (len(after) == 0) != replaced {
			t.Errorf("%.30q: %v, and %d bytes are left", contents, err, len(after))
		}
	}
}

func FuzzReport(f *testing.F) {
	r := newReport(Config{Network: &proof.Network{}, Duration: time.Second})
	r.record(&expectation{}, &client.Result{Outcome: client.Certified}, time.Millisecond)
	data, _ := json.Marshal(r)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		r, err := ParseReport(data)
		if err != nil {
			return
		}
		if merged, err := Merge(r); err != nil || merged.Summary().Counts != r.Summary().Counts || r.Summary().String() == "" {
			t.Fatalf("merging one report changed it: %v", err)
		}
	})
}
