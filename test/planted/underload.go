package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/test/sim/load"
	"keelstone.example/keelstone/test/sim/overlay"
)

// A scenario catches a bug if, on most of loadSeeds, it misses a target that is not known to be
// missed. A single miss could be chance, as any change sends a run another way.
const loadSeeds = 3

// sound remembers the scenarios that miss no such target with no bug.
var sound = map[string]bool{}

type loadRun struct {
	scenario string
	seed     uint64
}

func catchUnderLoad(b bug, path string) (by string, err error) {
	root, err := overlay.Root()
	if err != nil {
		return "", err
	}
	scaling, err := load.Edits(root)
	if err != nil {
		return "", err
	}
	clean, buggy := load.Binary(path+"-clean"), load.Binary(path)
	if err := buggy.Build(slices.Concat(scaling, b.edits)); err != nil {
		return "", err
	}
	if *search {
		return searchScenarios(buggy)
	}
	scenario := load.Scenario{Name: b.scenario}
	if !sound[b.scenario] {
		if err := clean.Build(scaling); err != nil {
			return "", err
		}
		if missed := misses(clean, loadSeeds, scenario); len(missed) > 0 {
			return "", fmt.Errorf("with no bug, %s", strings.Join(slices.Sorted(maps.Values(missed)), "; "))
		}
		sound[b.scenario] = true
	}
	missed := misses(buggy, loadSeeds, scenario)
	if len(missed) <= loadSeeds/2 {
		return "", fmt.Errorf("it made %d of %d seeds of %s miss a target", len(missed), loadSeeds, b.scenario)
	}
	return slices.Min(slices.Collect(maps.Values(missed))), nil
}

func searchScenarios(buggy load.Binary) (string, error) {
	missed := misses(buggy, 1, load.Scenarios...)
	if len(missed) == 0 {
		return "", errors.New("every scenario met its targets")
	}
	return strings.Join(slices.Sorted(maps.Values(missed)), "\n\t"), nil
}

// misses returns a line for each run that missed a required target, or broke down.
func misses(binary load.Binary, seeds uint64, scenarios ...load.Scenario) map[loadRun]string {
	missed := map[loadRun]string{}
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(*workers)
	for _, s := range scenarios {
		for seed := uint64(1); seed <= seeds; seed++ {
			group.Go(func() error {
				report, err := binary.Run(s.Name, seed, nil)
				if err != nil {
					report.Missed = []string{fmt.Sprintf("%.200v", err)}
				}
				report.Missed = slices.DeleteFunc(report.Missed, func(figure string) bool { return load.KnownAs(s.Name, seed, figure) >= 0 })
				mu.Lock()
				defer mu.Unlock()
				if len(report.Missed) > 0 {
					missed[loadRun{s.Name, seed}] = fmt.Sprintf("%s/%d: %s", s.Name, seed, strings.Join(report.Missed, "; "))
				}
				return nil
			})
		}
	}
	_ = group.Wait() // none fails
	return missed
}
