package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/ops/bench"
)

// The overload step plays each of overloadCases on a network of its own, so that none inherits
// another's backlog. Certification takes 1.5 s throughout, and a fifth of the clients are impatient.

const (
	// A case's trouble begins after leadIn seconds of load, which goes on for aftermath more once it and any retries have ended.
	leadIn, aftermath = 6, 12
	// Impatient clients retry for retrySeconds, and all give up after as long.
	retrySeconds = 15
	// A run does not count if bench's p99 is more than lagMs behind its schedule.
	lagMs = 250
	// recovery is how many seconds after that the network must be calm again.
	recovery = 5
)

// overloadCase is one kind of trouble.
type overloadCase struct {
	name    string
	carrier *carrier
	play    func(context.Context, *stage) error
}

// carrier is a way for spends to travel. Each has its own capacity.
type carrier struct {
	name  string
	flags []string // for bench
	up    []string // for the network
	// share is a first guess at its capacity, beside that of streams.
	share float64
	// narrow, if set, limits the gateways' link until its result is called.
	narrow func(context.Context, *network) (widen func() error, err error)
}

// stage is a network on which one case is played.
type stage struct {
	*network
	overloadCase
	capacity float64
	missed   *int
	// retries is how long the clients that a trouble has refused go on asking.
	retries int
}

func overload(ctx context.Context, n *network) error {
	chosen, err := regexp.Compile(n.cases)
	if err != nil {
		return fmt.Errorf("-cases: %w", err)
	}
	capacities, played, missed := map[*carrier]float64{}, 0, 0
	for _, c := range overloadCases {
		if !chosen.MatchString(c.name) {
			continue
		}
		played++
		s := &stage{network: n, overloadCase: c, missed: &missed}
		if err := s.perform(ctx, capacities); err != nil {
			return fmt.Errorf("%s: %w", c.name, err)
		}
	}
	if played == 0 {
		return fmt.Errorf("-cases %s matches none; they are listed in overloadcases.go", n.cases)
	}
	fmt.Printf("%d marks missed in %d cases\n", missed, played)
	return nil
}

func (s *stage) perform(ctx context.Context, capacities map[*carrier]float64) (err error) {
	if capacities[s.carrier] == 0 {
		capacities[s.carrier] = float64(s.network.capacity)
	}
	if capacities[s.carrier] == 0 {
		if capacities[s.carrier], err = s.measureCapacity(ctx); err != nil {
			return err
		}
	}
	s.capacity = capacities[s.carrier]
	return s.afresh(ctx, func() error { return s.play(ctx, s) })
}

// afresh does something on a new network.
func (s *stage) afresh(ctx context.Context, do func() error) error {
	s.stop()
	s.killedCPU.Clear()
	if err := os.RemoveAll(s.path()); err != nil {
		return err
	}
	if err := s.start(ctx, slices.Concat(strings.Fields(s.up), s.carrier.up, []string{"--certify-delay", "1.5s"})...); err != nil {
		return err
	}
	for _, name := range s.nodes("gateway") {
		if s.gatewayCores == "" {
			break
		}
		if err := runAll(ctx, fmt.Sprint("taskset -a -p -c ", s.gatewayCores, " ", s.pid(name))); err != nil {
			return err
		}
	}
	if s.carrier.narrow == nil {
		return errors.Join(do(), s.checkAlive())
	}
	widen, err := s.carrier.narrow(ctx, s.network)
	if err != nil {
		return err
	}
	return errors.Join(do(), widen(), s.checkAlive())
}

// offer runs a load by the case's carrier.
func (s *stage) offer(ctx context.Context, rate float64, length int, during faults, flags ...string) (*trial, error) {
	flags = slices.Concat(impatient, s.carrier.flags, flags, []string{"--duration", seconds(length).String(), "--timeout", seconds(retrySeconds).String(), "--record"})
	return s.try(ctx, int(rate), during, flags...)
}

// trouble offers a share of the capacity, with a spell of some seconds in it. If spell is set it
// makes the trouble, and ends it at the time given. It prints what the load came to.
func (s *stage) trouble(ctx context.Context, share float64, length int, spell func(from, to time.Time) error, flags ...string) (*trial, error) {
	var servers []string // a line for each second
	t, err := s.offer(ctx, share*s.capacity, leadIn+length+s.retries+aftermath, func(loading context.Context, start time.Time) error {
		var watching sync.WaitGroup
		defer watching.Wait()
		if s.bySecond {
			watching.Go(func() { servers = s.watchServers(loading, start) })
		}
		if spell == nil {
			return nil
		}
		return spell(start.Add(seconds(leadIn)), start.Add(seconds(leadIn+length)))
	}, flags...)
	if err != nil {
		return nil, err
	}
	fmt.Printf("%s, from %.0f/s: %s; %d moves of the lead; shed %v\n", s.name, share*s.capacity, outcomes(t.Counts), len(t.leads), s.shed())
	fmt.Printf("  %s; bench's send lag p99 %s ms\n", t.cores, milliseconds(t.SendLag.P99))
	s.voidIfBehind(s.name, &t.figures)
	for i, p := range t.Seconds[:min(len(servers), len(t.Seconds))] {
		fmt.Printf("  %3d s: %s, %d held back; longest %s ms; %d proofs; refusals %s ms; %s\n", i, outcomes(p.Counts), p.Withheld,
			milliseconds(p.Longest), p.Proofs, milliseconds(p.RefusalWait.P99), servers[i])
	}
	return t, nil
}

// voidIfBehind marks a load that bench could not send in time, as it says nothing of the servers.
func (s *stage) voidIfBehind(what string, f *figures) {
	if lag := f.SendLag.P99; lag == nil || *lag > lagMs || f.Unsent > 0 {
		fmt.Printf("  VOID   %s: bench sent %s ms late at p99 and left %d unsent, so give it more cores or the servers fewer\n", what, milliseconds(lag), f.Unsent)
		*s.missed++
	}
}

// watchServers describes each second: the cores in use, and who was refusing.
func (s *stage) watchServers(ctx context.Context, start time.Time) (lines []string) {
	for sleep(ctx, time.Until(start)) == nil {
		cores := s.meterCores()
		_ = sleep(ctx, time.Until(start.Add(seconds(len(lines)+1)))) // the loop ends at its next turn
		lines = append(lines, fmt.Sprintf("%s; the gateway admits %.0f; shed so far %v",
			cores(0), s.metric("gateway-0", "keelstone_gateway_admitted_rate"), s.shed()))
	}
	return lines
}

var shedLine = regexp.MustCompile(`keelstone_aggregator_shed_total\{\w+="(\w+)"\} (\S+)`)

// shed lists how many requests the shards have refused for overload, by what was behind, and how many reserves they have called.
func (n *network) shed() (list []string) {
	totals := map[string]float64{}
	for _, name := range n.nodes("aggregator") {
		page, _ := n.admin(name, "/metrics")
		for _, match := range shedLine.FindAllStringSubmatch(page, -1) {
			if count, _ := strconv.ParseFloat(match[2], 64); count > 0 {
				totals[match[1]] += count
			}
		}
	}
	for _, name := range n.nodes("aggregator") {
		totals["reserves called"] += n.metric(name, "keelstone_aggregator_reserve_calls_total")
	}
	for _, cause := range slices.Sorted(maps.Keys(totals)) {
		list = append(list, fmt.Sprintf("%s %.0f", cause, totals[cause]))
	}
	return list
}

func (s *stage) atMost(what string, figure, mark float64) {
	s.judge(what, figure, "at most", mark, figure <= mark)
}

func (s *stage) atLeast(what string, figure, mark float64) {
	s.judge(what, figure, "at least", mark, figure >= mark)
}

func (s *stage) judge(what string, figure float64, bound string, mark float64, met bool) {
	verdict := "met   "
	if !met {
		verdict = "MISSED"
		*s.missed++
	}
	fmt.Printf("  %s %s: %s %.4g (%s %v)\n", verdict, s.name, what, figure, bound, mark)
}

// calm judges the seconds from recovery after a trouble of this length, and its retries.
func (s *stage) calm(t *trial, length int) {
	const mark = 99
	served := func(p bench.Period) float64 { return 100 * float64(p.Certified+p.Conflicts) / float64(p.Offered) }
	back := 0
	for i, p := range t.Seconds[leadIn+length+s.retries:] {
		if served(p) < mark {
			back = i + 1
		}
	}
	s.atMost(fmt.Sprintf("seconds, of %d watched, until %d%% of each is certified", aftermath, mark), float64(back), recovery)
}
