package forecast

import (
	"math"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

const (
	roundsInADay = 86_400
	usualRate    = 634 // spends a second, for 20 billion a year
	peakRate     = 150_000
)

// surge adds to the usual rate, from so many days ago.
type surge struct{ daysAgo, days, rate float64 }

// paceOf measures a network of one-second rounds, and returns its spends a second.
func paceOf(t *testing.T, days float64, surges ...surge) float64 {
	reads := 0
	get := func(round uint64) (proof.Checkpoint, error) {
		reads++
		leaves := 2e9 + usualRate*float64(round)
		for _, s := range surges {
			leaves += s.rate * min(max(0, float64(round)-(days-s.daysAgo)*roundsInADay), s.days*roundsInADay)
		}
		return proof.Checkpoint{Header: proof.Header{Round: round, Time: int64(round) * 1000, Leaves: uint64(leaves)}}, nil
	}
	newest, _ := get(uint64(days * roundsInADay))
	p, err := measurePace(newest.Header, get)
	if err != nil || reads > 850 || !near(p.rounds, roundsInADay) {
		t.Fatalf("%d reads gave %.0f rounds a day: %v", reads, p.rounds, err)
	}
	return p.leaves / roundsInADay
}

func near(got, want float64) bool { return math.Abs(got-want) <= want/50 }

func TestThePaceIgnoresOnePeakAndFollowsWhatLasts(t *testing.T) {
	const hour = 1.0 / 24
	for name, c := range map[string]struct {
		days   float64
		surges []surge
		want   float64
	}{
		"ten minutes old, with imported leaves": {hour / 6, nil, usualRate},
		"five years old":                        {1826, nil, usualRate},
		"a peak that has just ended":            {1826, []surge{{hour, hour, peakRate}}, usualRate},
		"a peak across two periods":             {1826, []surge{{3 + hour/2, hour, peakRate}}, usualRate},
		"a peak on the first day":               {1, []surge{{0.5, hour, peakRate}}, usualRate},
		"twice the traffic for four days":       {1826, []surge{{4, 4, usualRate}}, 2 * usualRate},
		"a week's holiday":                      {1826, []surge{{7, 7, -usualRate}}, 0.75 * usualRate},
		"a busy past":                           {1826, []surge{{300, 270, 5000}}, usualRate},
		"a peak each week": {
			1826, []surge{{1.5, hour, peakRate}, {8.5, hour, peakRate}, {15.5, hour, peakRate}, {22.5, hour, peakRate}}, usualRate + peakRate*hour/7,
		},
	} {
		if got := paceOf(t, c.days, c.surges...); !near(got, c.want) {
			t.Errorf("%s: %.0f spends a second, want %.0f", name, got, c.want)
		}
	}
}

func TestDaysLeft(t *testing.T) {
	const gb, reserved, idle = 1_000_000_000, 256 << 20, 350 << 20
	// Each of four shards gains ten million leaves a day.
	const memory, disk = 1e7 * memoryPerLeaf, 1e7*diskPerLeaf + roundsInADay*diskPerRound
	busy, quiet := pace{4e7, roundsInADay, 24 * time.Hour}, pace{0, roundsInADay, 24 * time.Hour}
	self := roster.Node{Address: "a.example:7000"}
	alone, shared := []roster.Node{self, {Shard: 1, Address: "b.example:7000"}}, []roster.Node{self, {Shard: 1, Address: "a.example:7001"}}
	usage := Usage{Cut: proof.EvenCut(4), TreeBytes: gb, FreeDisk: 100*gb + reserved}
	full := usage
	full.TreeBytes, full.FreeDisk = 4*gb, reserved-1
	capped := Config{MemoryCap: 3*gb + idle, MachineMemory: 64 * gb}
	for name, c := range map[string]struct {
		got          wire.Forecast
		memory, disk float64
	}{
		"capped":           {capped.daysLeft(usage, busy, self, alone), 2 * gb / memory, 100 * gb / disk},
		"a shared machine": {Config{MachineMemory: 2 * (5*gb + idle)}.daysLeft(usage, busy, self, shared), 4 * gb / memory, 50 * gb / disk},
		"idle":             {capped.daysLeft(usage, quiet, self, alone), wire.MaxDays, 100.0 * gb / (roundsInADay * diskPerRound)},
		"full":             {capped.daysLeft(full, quiet, self, alone), 0, 0},
	} {
		if !near(c.got.MemoryDays, c.memory) || !near(c.got.DiskDays, c.disk) {
			t.Errorf("%s: %+v, want %.0f days of memory and %.0f of disk", name, c.got, c.memory, c.disk)
		}
	}
}
