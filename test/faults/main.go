// Command faults breaks local networks of real processes under load, and has
// the promise checker judge what their clients saw. docs/reference/testing.md describes it.
//
// A run is a number of episodes. Each has a fresh network, one bench and a hand
// of scenarios from a seeded shuffle. After every scenario the network is healed
// and must certify again with no operator.
//
// An episode also fails if:
//
//   - spends are not certified on every shard while a tolerable fault lasts;
//   - after healing, some node is not ready or does not follow new rounds, or some
//     gateway gets no spend certified;
//   - a node dies that was not meant to, or a restarted replica is ready before it has
//     caught up;
//   - a spend expires though its shard was neither down nor lying.
//
// With --strict it also fails by the checker's rules that are known to be broken.
// And it fails if over 0.1% of its spends stay unknown though no quorum was lost,
// or if copies beside a holder need the operator's word.
//
// With --sick the scenarios are slow disks, links and processors, steady or flapping,
// on every role, beside unruly clients. An episode then also fails if over 0.1% of a
// scenario's spends are refused or unknown, or if a replica with a steadily slow disk
// or far link keeps the lead.
//
// With --sites the network has four shards in four sites, 30 ms apart. Each site crashes,
// freezes, goes silent, is cut off from all but its clients, and turns slow. An episode then
// also fails if a scenario leaves a spend unanswered, or over 0.1% of them take 3 s.
//
// Up to 27 networks run at once. They use 2,700 ports, from 30000 or just above the
// range for outgoing connections. Ctrl-C finishes the current scenarios and checks
// them.
//
// For a machine without Go, build ./test/faults, and ./cmd/keelstone with -tags faults,
// and pass the second to the first as --binary.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"keelstone.example/keelstone/test/known"
	"keelstone.example/keelstone/test/testnet"
)

type settings struct {
	seed                      uint64
	faults, hand, episode     int
	checkers                  bool
	parallel, wallets         int
	only                      string
	rate                      float64
	leaves, shards, replicas  int
	memoryCap                 string
	patience, dwell, length   time.Duration
	binary, oldBinary, dir    string
	light, keep, list, chatty bool
	sick, archive, powerCuts  bool
	strict, sites             bool
}

// deck returns the scenarios of the run's theme.
func (s settings) deck() map[string]scenario {
	if s.sick {
		return sickScenarios
	}
	if s.sites {
		return siteScenarios
	}
	if s.powerCuts {
		return powerCutScenarios
	}
	if s.checkers {
		return withCheckerScenarios(scenarios)
	}
	return scenarios
}

func main() {
	var s settings
	flag.Uint64Var(&s.seed, "seed", 1, "fixes the scenarios, their targets and their delays")
	flag.IntVar(&s.faults, "faults", 0, "how many scenarios to run (default each one once)")
	flag.IntVar(&s.hand, "hand", 8, "scenarios for each network")
	flag.IntVar(&s.episode, "episode", -1, "run only this episode of the plan")
	flag.IntVar(&s.parallel, "parallel", 2, "networks at once")
	flag.StringVar(&s.only, "only", "", "use only the scenarios that match this `pattern`")
	flag.BoolVar(&s.sick, "sick", false, "play slow disks, links and processors instead, and fail if they cost spends")
	flag.BoolVar(&s.sites, "sites", false, "play the loss of each of four sites instead, and fail if spends are refused or late")
	flag.BoolVar(&s.strict, "strict", known.Strict(), "allow nothing for the known issues, as STRICT=1 does; it is expected to fail")
	flag.BoolVar(&s.powerCuts, "power-cuts", false, "play losses of power that destroy a shard instead; it implies --archive")
	flag.IntVar(&s.wallets, "wallets", 0, "add this many wallets with last rounds and bad links, as many tills that require pending, and give bench phones and P-256 owners")
	flag.BoolVar(&s.archive, "archive", false, "archive each network, and have a mirror check all of it")
	flag.BoolVar(&s.checkers, "checkers", false, "give each seat two checker processes, and add their scenarios")
	flag.Float64Var(&s.rate, "rate", 300, "spends a second on each network")
	flag.IntVar(&s.leaves, "leaves", -1, "generated leaves in each genesis (default none or 200,000, by turns)")
	flag.IntVar(&s.shards, "shards", 0, "shards in each network (default 1, 2 or 3, by turns)")
	flag.IntVar(&s.replicas, "replicas", 3, "replicas of each shard: 3 or 5")
	flag.StringVar(&s.memoryCap, "memory-cap", "", "cap each aggregator at this `size`")
	flag.DurationVar(&s.patience, "patience", testnet.DefaultPatience, "how long a network may take to recover")
	flag.DurationVar(&s.length, "round", time.Second, "the length of rounds")
	flag.DurationVar(&s.dwell, "dwell", 0, "keep each tolerable fault this much longer; over ten rounds shows a shard that starves")
	flag.StringVar(&s.binary, "binary", "", "a keelstone built with -tags faults (default: build one)")
	flag.StringVar(&s.oldBinary, "upgrade-from", "", "start each network on the older keelstone at this `path`, and upgrade it under load")
	flag.StringVar(&s.dir, "dir", "", "where to make the run's folder (default the system's temporary one)")
	flag.BoolVar(&s.light, "light", false, "for peak load: record no proofs, and trust bench's signatures")
	flag.BoolVar(&s.keep, "keep", false, "keep the folders of clean episodes too")
	flag.BoolVar(&s.list, "list", false, "list the scenarios")
	flag.BoolVar(&s.chatty, "v", false, "print every step")
	flag.Parse()
	s.archive = s.archive || s.powerCuts
	if err := run(s); err != nil {
		fmt.Fprintln(os.Stderr, "faults:", err)
		os.Exit(1)
	}
}

func run(s settings) error {
	hands, err := deal(s)
	if err != nil {
		return err
	}
	if s.list {
		fmt.Println(strings.Join(slices.Sorted(maps.Keys(s.deck())), "\n"))
		return nil
	}
	s.dir, err = os.MkdirTemp(s.dir, "keelstone-faults-")
	if err != nil {
		return err
	}
	if s.binary == "" {
		s.binary, err = testnet.Build(s.dir)
		if err != nil {
			return err
		}
	} else if s.binary, err = filepath.Abs(s.binary); err != nil {
		return err
	}
	if s.oldBinary != "" {
		s.oldBinary, err = filepath.Abs(s.oldBinary)
		if err != nil {
			return err
		}
	}
	// The first interrupt lets each episode finish its scenario and its check.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)

	total := play(ctx, s, hands)
	fmt.Printf("%d faults of %d kinds passed, in %d clean episodes with %d spends; %d episodes failed\n",
		total.faults, len(total.kinds), total.clean, total.spends, total.failed)
	if total.failed > 0 {
		return fmt.Errorf("their logs and histories are in %s", s.dir)
	}
	if s.keep {
		fmt.Println("kept", s.dir)
		return nil
	}
	return os.RemoveAll(s.dir)
}

// deal plans the episodes. No scenario comes twice before all have come once.
func deal(s settings) ([][]string, error) {
	only, err := regexp.Compile(s.only)
	if err != nil {
		return nil, err
	}
	deck := slices.DeleteFunc(slices.Sorted(maps.Keys(s.deck())), func(name string) bool { return !only.MatchString(name) })
	switch {
	case len(deck) == 0:
		return nil, errors.New("--only matches no scenario; --list shows them")
	case s.hand < 1 || s.parallel < 1 || s.faults < 0 || s.replicas < 3 || flag.NArg() > 0:
		return nil, errors.New("a flag is out of range, or an argument is not a flag; see --help")
	case (s.sick || s.sites || s.archive || s.wallets > 0 || s.checkers) && s.oldBinary != "":
		return nil, errors.New("--sick, --sites, --archive, --wallets and --checkers need this release, and --upgrade-from starts on the older one")
	case s.faults == 0:
		s.faults = len(deck)
	}
	var plan []string
	for rng := rand.New(rand.NewPCG(s.seed, 0)); len(plan) < s.faults; plan = append(plan, deck...) {
		rng.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
	}
	hands := slices.Collect(slices.Chunk(plan[:s.faults], s.hand))
	if s.episode >= len(hands) {
		return nil, fmt.Errorf("the plan has only %d episodes", len(hands))
	}
	return hands, nil
}

// totals counts only the faults of episodes that the checker passed.
type totals struct {
	faults, spends, clean, failed int
	kinds                         map[string]bool
}

func play(ctx context.Context, s settings, hands [][]string) totals {
	var (
		mu    sync.Mutex
		wg    sync.WaitGroup
		total = totals{kinds: map[string]bool{}}
		slots = make(chan struct{}, s.parallel)
	)
	for number, hand := range hands {
		if s.episode >= 0 && number != s.episode {
			continue
		}
		slots <- struct{}{}
		if ctx.Err() != nil {
			break
		}
		wg.Go(func() {
			defer func() { <-slots }()
			e := playEpisode(ctx, s, number, hand)
			mu.Lock()
			defer mu.Unlock()
			if e.failure != "" {
				total.failed++
				fmt.Printf("FAIL episode %d, in %s: %s\n  again: the same flags, and --episode %d\n", number, e.step, e.failure, number)
				return
			}
			total.clean, total.faults, total.spends = total.clean+1, total.faults+len(e.passed), total.spends+e.report.Spends
			for _, name := range e.passed {
				total.kinds[name] = true
			}
			fmt.Printf("ok   episode %d: %d spends (%d with a last round), %d lookups, %d rounds: %s\n",
				number, e.report.Spends, e.report.Limited, e.report.Lookups, e.report.Rounds, strings.Join(e.passed, " "))
			if len(e.report.Known) > 0 {
				fmt.Printf("     but for the known issues: %v\n", e.report.Known)
			}
		})
	}
	wg.Wait()
	return total
}
