package main

import (
	"maps"
	"regexp"
	"slices"
	"strings"
)

// besideCertifiers matches the scenarios that leave the committee alone.
var besideCertifiers = regexp.MustCompile(`^(die-|certif|split|move)|-(leader|follower|gateway|holder-away|in-a-row)$`)

func init() { scenarios["two-at-once"] = twoAtOnce }

// twoAtOnce plays another scenario with only five sound certifiers, so that every one of their answers is needed.
func twoAtOnce(e *episode) {
	faulty := targets["certifiers"](e)
	for _, n := range faulty {
		hows := append(slices.Sorted(maps.Keys(stoppages)), "sign-anything", "garbage")
		how := hows[e.rng.IntN(len(hows))]
		e.logf("%s %s", how, n.Name)
		if stoppages[how] != nil {
			stoppages[how]([]*node{n})
		} else {
			n.Set("certifier."+how, fault{})
		}
	}
	others := slices.DeleteFunc(slices.Sorted(maps.Keys(scenarios)), func(name string) bool {
		return !besideCertifiers.MatchString(name) || strings.HasSuffix(name, "certifiers")
	})
	other := others[e.rng.IntN(len(others))]
	e.logf("and %s", other)
	scenarios[other](e)

	faultySeats := append(e.checkersOf(faulty...), faulty...) // a checker is not ready without its certifier
	e.healNodes(without(e.Nodes(""), faultySeats...))
	e.progress()
}
