package model

import (
	"flag"
	"strings"
	"testing"
)

var deep = flag.Bool("deep", false, "also search the bounds that take minutes and gigabytes")

// What a search can find.
const (
	twoRoots    = "a round has two roots"
	staleAnswer = "answers rule out what five seats had decided"
	twoLeaders  = "a term has two leaders"
	lostEntry   = "a leader lacks an accepted entry"
	twoEntries  = "a height has two entries"
	twoRosters  = "a version has two rosters"
	removedKey  = "a removed key can get five new answers"
	evicted     = "a dead process takes the seat of a running one"
	stuck       = "the sound seats cannot go on"
	noRound     = "the liars stop the rounds"
	noChange    = "the liars stop the chain"
)

// Who is wiped, and which generation admits it.
var (
	nobody   []newcomer
	one      = []newcomer{{0, 1}}
	together = []newcomer{{0, 1}, {1, 1}}
	inTurn   = []newcomer{{0, 1}, {1, 2}}
	twice    = []newcomer{{0, 1}, {0, 2}}
)

// The changes that the chain can choose from.
var (
	removes, races      = change{roster: removal}, change{roster: rival}
	first, second, both = change{admits: 1}, change{admits: 2}, change{admits: 3}
	removesAndFirst     = change{roster: removal, admits: 1}
)

// sound has every rule, two liars, and replaced processes that may run on.
func sound(newcomers []newcomer) world { return world{liars: 2, newcomers: newcomers, lingers: true} }

// wiped has replaced processes that are gone, so that a trace needs no more than lost disks.
func wiped(newcomers []newcomer, without rule) world {
	return world{liars: 2, newcomers: newcomers, without: without}
}

// beside leaves the newcomers this many sound peers. The others lie, and then fall silent.
func beside(peers int, newcomers []newcomer) world {
	return world{liars: seats - peers - (newcomers[len(newcomers)-1].seat + 1), newcomers: newcomers}
}

type trial struct {
	name   string
	search func() result
	finds  string
}

func of[S comparable](m model[S]) func() result { return func() result { return search(m) } }

func run(t *testing.T, trials []trial) {
	for _, trial := range trials {
		t.Run(trial.name, func(t *testing.T) {
			got := trial.search()
			t.Logf("%d states", got.states)
			if got.broken != "" {
				t.Logf("%s, after %d steps:\n%s", got.broken, len(got.trace), strings.Join(got.trace, "\n"))
			}
			if got.broken != trial.finds {
				t.Errorf("found %q, want %q", got.broken, trial.finds)
			}
		})
	}
}

func TestTheRulesAreSafe(t *testing.T) {
	run(t, []trial{
		{name: "rounds, one wiped", search: of(newRounds(sound(one), every(2, 2)...))},
		{name: "marks, one wiped", search: of(newMarks(sound(one), 2, 2, 1))},
		{name: "marks, two wiped together", search: of(newMarks(sound(together), 2, 1, 1))},
		{name: "lookups, one wiped", search: of(newLookups(sound(one)))},
		{name: "lookups, two wiped together", search: of(newLookups(sound(together)))},
		{name: "lookups, two wiped in turn", search: of(newLookups(sound(inTurn)))},
		{name: "lookups, one wiped twice", search: of(newLookups(sound(twice)))},
		{name: "a leader's lease, one wiped", search: of(newLeadersLease(sound(one)))},
		{name: "chain, racing changes", search: of(newChain(sound(nobody), 1, 2, removes, races))},
		{name: "chain, racing changes at two heights", search: of(newChain(sound(nobody), 2, 1, removes, races))},
		{name: "chain, one wiped", search: of(newChain(sound(one), 2, 1, removes, first, removesAndFirst))},
		{name: "chain, one wiped and two ballots", search: of(newChain(wiped(one, ""), 1, 2, removes, first))},
		{name: "chain, two wiped together", search: of(newChain(wiped(together, ""), 2, 1, first, second, both))},
		{name: "chain, one wiped twice", search: of(newChain(wiped(twice, ""), 2, 1, first, second))},
		{name: "chain, a retired key", search: of(newChain(sound(one), 2, 1, removes, first).leaking())},
	})
}

func TestEachRuleIsNeeded(t *testing.T) {
	var trials []trial
	without := func(name string, r rule, newcomers []newcomer, finds string, search func(world) result) {
		w := wiped(newcomers, r)
		w.lingers = r == stopsIfReplaced || r == readsInOne || name == "a replaced seat"
		trials = append(trials, trial{name + " without " + string(r), func() result { return search(w) }, finds})
	}
	inRounds := func(r rule, newcomers []newcomer, ballots ...ballot) {
		without("rounds", r, newcomers, twoRoots, func(w world) result { return search(newRounds(w, ballots...)) })
	}
	inMarks := func(r rule, newcomers []newcomer, finds string) {
		claimants := map[string]uint8{lostEntry: 1, twoLeaders: 2}[finds]
		without("marks", r, newcomers, finds, func(w world) result { return search(newMarks(w, 2, claimants, 1)) })
	}
	inChain := func(r rule, newcomers []newcomer, finds string, heights, numbers uint8, changes ...change) {
		without("chain", r, newcomers, finds, func(w world) result { return search(newChain(w, heights, numbers, changes...)) })
	}

	for _, r := range []rule{leavesOlder, stopsIfReplaced, fivePeers, installedPeers, mergesLock} {
		inRounds(r, one, ballot{1, 0}, ballot{2, 1})
		inMarks(r, one, lostEntry)
	}
	inRounds(oneGeneration, one, every(1, 2)...)
	inMarks(oneGeneration, one, lostEntry)
	inRounds(intactPeers, together, ballot{1, 0}, ballot{2, 1})
	inMarks(intactPeers, together, lostEntry)
	inRounds(mergesPromise, one, ballot{2, 0}, ballot{1, 1}, ballot{3, 1})
	inMarks(mergesPromise, one, lostEntry)
	inRounds(closesTies, one, ballot{1, 0}, ballot{1, 1}, ballot{2, 1})
	inMarks(closesTies, one, twoLeaders)
	for _, r := range []rule{readsInOne, leavesOlder, stopsIfReplaced, fivePeers, installedPeers, mergesLock} {
		without("lookups", r, one, staleAnswer, func(w world) result { return search(newLookups(w)) })
	}
	without("a leader's lease", readsInOne, one, staleAnswer, func(w world) result { return search(newLeadersLease(w)) })

	for _, r := range []rule{keepsPromise, preparesOnce, heedsLocks} {
		inChain(r, nobody, twoEntries, 1, 2, removes, races)
	}
	inChain(namesItsRoster, nobody, twoRosters, 2, 1, removes, races)
	inChain(namesItsHolder, twice, evicted, 2, 1, first, second)
	inChain(votesIfListed, one, twoEntries, 1, 1, removes, first)
	inChain(freshNumber, one, removedKey, 1, 1, removes)
	inChain(fiveInstall, nobody, removedKey, 1, 1, removes)
	for _, r := range []rule{installsIfListed, installedPeers} {
		without("a replaced seat", r, one, twoEntries, func(w world) result { return search(newChain(w, 1, 1, removes, first).leaking()) })
	}
	without("chain", commitsFirst, one, twoEntries, func(w world) result { return search(newChain(w, 1, 2, removes, first).leaking()) })
	without("a replaced seat", oneGeneration, one, removedKey, func(w world) result { return search(newChain(w, 2, 1, removes, first)) })

	without("pace", paced, nobody, noRound, func(w world) result { return search(&pace{w}) })
	for _, r := range []rule{takesTurns, firstTurnRotates} {
		without("turns", r, nobody, noChange, func(w world) result { return search(&turns{w}) })
	}
	run(t, trials)
}

func TestProgress(t *testing.T) {
	run(t, []trial{
		{name: "a rejoin with six sound peers", search: of(newRejoinsFinish(beside(6, one), 2, 1, first, removes))},
		{name: "a rejoin with five", search: of(newRejoinsFinish(beside(5, one), 2, 1, first, removes))},
		{name: "two rejoins with five", search: of(newRejoinsFinish(beside(5, together), 1, 1, both, first, second))},
		{name: "a second wipe during a rejoin with five", search: of(newRejoinsFinish(beside(5, twice), 1, 1, second, first))},
		{name: "rounds after a rejoin with five", search: of(newRoundsGoOn(beside(5, one), every(1, 2)...))},
		{name: "two liars that keep asking", search: of(&pace{})},
		{name: "two liars that keep proposing", search: of(&turns{})},
	})
}

// These are the design's limits. They also show that the searches for progress can fail.
func TestLimits(t *testing.T) {
	run(t, []trial{
		{"two silent seats and a wiped one stop the chain", of(newRejoinsFinish(beside(4, one), 1, 1, first)), stuck},
		{"two silent seats and a wiped one stop the rounds", of(newRoundsGoOn(beside(4, one), every(1, 2)...)), stuck},
		{"two retired keys and two liars fool a seat that missed both changes", of(newChain(sound(together), 2, 1, first, second).leaking()), twoEntries},
	})
}

func TestDeeperBounds(t *testing.T) {
	if !*deep {
		t.Skip("these need -deep")
	}
	run(t, []trial{
		{name: "rounds, three ballots", search: of(newRounds(sound(one), every(3, 2)...))},
		{name: "rounds, two wiped together", search: of(newRounds(sound(together), every(2, 2)...))},
		{name: "rounds, two wiped in turn", search: of(newRounds(sound(inTurn), every(2, 3)...))},
		{name: "rounds, one wiped twice", search: of(newRounds(sound(twice), every(2, 3)...))},
		{name: "marks, three terms", search: of(newMarks(sound(one), 3, 1, 1))},
		{name: "marks, two wiped in turn", search: of(newMarks(sound(inTurn), 2, 1, 2))},
		{name: "marks, one wiped twice", search: of(newMarks(sound(twice), 2, 2, 2))},
		{name: "marks, two wiped together", search: of(newMarks(sound(together), 2, 2, 1))},
		{name: "chain, three ballots", search: of(newChain(sound(nobody), 1, 3, removes, races))},
		{name: "chain, two ballots at two heights", search: of(newChain(sound(nobody), 2, 2, removes, races))},
		{name: "chain, two wiped and three heights", search: of(newChain(wiped(together, ""), 3, 1, removes, first, second, both))},
		{name: "chain, one wiped twice and three heights", search: of(newChain(wiped(twice, ""), 3, 1, removes, first, second))},
		{name: "chain, a retired key and two ballots", search: of(newChain(sound(one), 1, 2, removes, first).leaking())},
		{name: "progress, a rejoin after two ballots", search: of(newRejoinsFinish(beside(5, one), 1, 2, first, removes))},
		{name: "progress, two rejoins after two heights", search: of(newRejoinsFinish(beside(5, together), 2, 1, both, first, second))},
		{name: "progress, rounds after two ballots", search: of(newRoundsGoOn(beside(5, one), ballot{1, 0}, ballot{2, 1}))},
	})
}
