package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/test/sim/load"
	"keelstone.example/keelstone/test/sim/overlay"
)

// A scenario catches a bug if it passes all of loadSeeds without it, and misses a target in most with it.
// One miss could be chance, as any change sends a run another way.
const loadSeeds = 3

// passes remembers the scenarios that have been seen to pass with no bug.
var passes = map[string]bool{}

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
	if !passes[b.scenario] {
		if err := clean.Build(scaling); err != nil {
			return "", err
		}
		if missed := misses(clean, loadSeeds, scenario); len(missed) > 0 {
			return "", fmt.Errorf("without the bug too, %s: fix that first", missed[0])
		}
		passes[b.scenario] = true
	}
	missed := misses(buggy, loadSeeds, scenario)
	if len(missed) > loadSeeds/2 {
		return missed[0], nil
	}
	return "", fmt.Errorf("%s missed a target in %d of %d seeds", b.scenario, len(missed), loadSeeds)
}

func searchScenarios(buggy load.Binary) (string, error) {
	met := slices.DeleteFunc(slices.Clone(load.Scenarios), func(s load.Scenario) bool { return s.Open })
	missed := misses(buggy, 1, met...)
	if len(missed) == 0 {
		return "", errors.New("every scenario met its targets")
	}
	return strings.Join(missed, "\n\t"), nil
}

// misses returns a line for each run that missed a target, or broke down.
func misses(binary load.Binary, seeds uint64, scenarios ...load.Scenario) (missed []string) {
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
				mu.Lock()
				defer mu.Unlock()
				if len(report.Missed) > 0 {
					missed = append(missed, fmt.Sprintf("%s/%d: %s", s.Name, seed, strings.Join(report.Missed, "; ")))
				}
				return nil
			})
		}
	}
	_ = group.Wait() // none fails
	slices.Sort(missed)
	return missed
}
