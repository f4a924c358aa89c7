package load

import (
	"flag"
	"fmt"
	"io"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"keelstone.example/keelstone/test/known"
	"keelstone.example/keelstone/test/quick"
	"keelstone.example/keelstone/test/sim/overlay"
)

var (
	seeds = flag.Uint64("seeds", 1, "how many seeds each scenario gets, at least")
	logs  = flag.Bool("logs", false, "print the nodes' logs, and a line for each second")
)

// quickScenarios are those of the quick run: cheap ones, each with another kind of trouble.
var quickScenarios = []string{"gateway-sudden-load", "hostile-tenth", "outage-of-2-s"}

func build(t *testing.T) Binary {
	t.Helper()
	root, err := overlay.Root()
	if err != nil {
		t.Fatal(err)
	}
	edits, err := Edits(root)
	if err != nil {
		t.Fatalf("bring build.go up to date: %v", err)
	}
	binary := Binary(filepath.Join(t.TempDir(), "worker"))
	if err := binary.Build(edits); err != nil {
		t.Fatal(err)
	}
	return binary
}

func TestTargets(t *testing.T) {
	binary := build(t)
	for _, s := range Scenarios {
		t.Run(s.Name, func(t *testing.T) {
			if !slices.Contains(quickScenarios, s.Name) {
				quick.Skip(t)
			}
			t.Parallel()
			missed := make([][]int, max(*seeds, fewestSeeds(s.Name))) // by seed
			t.Cleanup(func() { reportFixed(t, s.Name, missed) })
			for seed := uint64(1); seed <= uint64(len(missed)); seed++ {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					t.Parallel()
					missed[seed-1] = play(t, binary, s.Name, seed)
				})
			}
		})
	}
}

// play judges one run, and returns the indexes in misses of what it missed. They are never nil.
func play(t *testing.T, binary Binary, scenario string, seed uint64) []int {
	t.Helper()
	var log io.Writer
	if *logs {
		log = t.Output()
	}
	report, err := binary.Run(scenario, seed, log)
	if err != nil {
		t.Fatal(err)
	}
	t.Log(strings.Join(report.Figures, "; "))
	missed := []int{}
	for _, figure := range report.Missed {
		if i := KnownAs(scenario, seed, figure); i >= 0 && !known.Strict() {
			missed = append(missed, i)
			t.Logf("EXPECTED TO FAIL, %s on seed %d: %s", scenario, seed, figure)
		} else {
			t.Errorf("MISSED, %s on seed %d: %s", scenario, seed, figure)
		}
	}
	return missed
}

// reportFixed names the known misses that are gone, if every seed was played.
func reportFixed(t *testing.T, scenario string, missed [][]int) {
	t.Helper()
	if known.Strict() || len(missed) < KnownSeeds || slices.ContainsFunc(missed, func(of []int) bool { return of == nil }) {
		return
	}
	for i, m := range misses {
		if m.Name == scenario && !slices.Contains(slices.Concat(missed...), i) {
			t.Logf("NOW PASSES, %s: %s. Delete it from test/known/list.csv", scenario, m.Detail)
		}
	}
}

func TestAKnownMissExcusesOnlyItsOwnTargetAndSeeds(t *testing.T) {
	for _, m := range misses {
		seed := append(slices.Clone(m.Seeds), 1)[0]
		if !slices.ContainsFunc(Scenarios, func(s Scenario) bool { return s.Name == m.Name }) {
			t.Errorf("there is no scenario %s", m.Name)
		}
		if KnownAs(m.Name, seed, m.Detail+" 1") < 0 || KnownAs(m.Name, seed, "another") >= 0 || KnownAs("another", seed, m.Detail) >= 0 {
			t.Errorf("%+v is not told from others", m)
		}
		if excused := KnownAs(m.Name, KnownSeeds+1, m.Detail) >= 0; excused != (m.Seeds == nil) {
			t.Errorf("%+v on another seed: excused is %v", m, excused)
		}
	}
}

func TestASeedReplays(t *testing.T) {
	binary := build(t)
	first, err := binary.Run("sick-disk", 1, nil)
	if err != nil {
		t.Fatal(err)
	}
	again, err := binary.Run("sick-disk", 1, io.Discard)
	if err != nil || !reflect.DeepEqual(again, first) {
		t.Fatalf("first %+v, and then %+v: %v", first, again, err)
	}
}
