package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/promises"
)

var (
	nextProgram = flag.String("next", "bin/keelstone-next", "the `binary` that upgrade switches to")
	historyDir  = flag.String("history-dir", "", "keep upgrade's history in this `folder`, such as /dev/shm, to spare the nodes' disk; a run that fails leaves it there, with the logs (default under -dir)")
)

func init() {
	steps["upgrade"] = step{"load, while a machine is dead and the rest switch to -next, back and forth; build that with -tags nextrelease", upgrade}
}

const (
	// betweenSwitches lets the waits of one switch end before the next.
	betweenSwitches = 10 * time.Second
	pauseMark       = 3 * time.Second
	// recordedSpends bounds the history, at about 3 GB. Bench itself checks every answer.
	recordedSpends = 1_000_000
)

var switches = []string{"switch", "switch --back", "switch", "finish"}

func upgrade(ctx context.Context, n *network) (err error) {
	dead := append([]string{"certifier-6"}, n.nodes("aggregator-*-2")...)
	if gateways := n.nodes("gateway"); len(gateways) > 1 {
		dead = append(dead, gateways[len(gateways)-1])
	}
	began := time.Now()
	program, err := os.ReadFile(*nextProgram)
	if err != nil {
		return err
	}
	hash := fmt.Sprintf("%x", sha256.Sum256(program))
	if _, err := n.command(ctx, new(any), "upgrade", "stage", "--program", *nextProgram, "--sha256", hash, n.path()); err != nil {
		return err
	}
	fmt.Printf("upgrade at %d/s, with %s dead\n  staged in %s\n", n.rate, strings.Join(dead, ", "), since(began))
	folder, err := os.MkdirTemp(cmp.Or(*historyDir, n.scratch), "keelstone-history")
	if err != nil {
		return err
	}
	defer func() {
		if err != nil && *historyDir != "" {
			err = errors.Join(err, n.copyLogs(folder), fmt.Errorf("the history and the nodes' logs are in %s", folder))
		} else {
			err = errors.Join(err, os.RemoveAll(folder))
		}
	}()
	history := filepath.Join(folder, "history.jsonl")
	subtrees := min(max(int(proof.Subtrees*recordedSpends/(float64(n.rate)*n.duration.Seconds())), 1), proof.Subtrees)
	var longest time.Duration
	t, err := n.try(ctx, n.rate, func(loading context.Context, start time.Time) (err error) {
		for _, name := range dead {
			err = errors.Join(err, n.kill(ctx, name))
		}
		if err == nil {
			longest, err = n.switchInTurn(loading, dead[0], start)
		}
		<-loading.Done()
		for _, name := range dead {
			if err == nil {
				_, err = n.revive(ctx, name)
			}
		}
		return err
	}, "--phone-share", fmt.Sprint(min(0.05, 1000/float64(n.rate))), "--history", history, "--history-subtrees", fmt.Sprint(subtrees))
	if err != nil {
		return err
	}
	t.cores = fmt.Sprintf("cores bench %.1f", t.Cores) // the nodes' times ended with their processes
	t.print(n)
	fmt.Printf("  refusals: %v, of which the clients withheld %d\n", t.Refusals, t.Withheld)
	err = n.checkPromises(ctx, history, subtrees)
	if failed := t.Refused + t.Expired + t.Unknown; failed > 0 {
		err = errors.Join(err, fmt.Errorf("%d spends were refused, expired or left unknown", failed))
	}
	if longest >= pauseMark {
		err = errors.Join(err, fmt.Errorf("rounds were %v apart, and the mark is %v", longest, pauseMark))
	}
	return err
}

func (n *network) copyLogs(folder string) (err error) {
	for _, name := range slices.Concat(n.nodes("certifier"), n.nodes("aggregator"), n.nodes("gateway")) {
		log, errRead := os.ReadFile(n.path(name, "log"))
		err = errors.Join(err, errRead, os.WriteFile(filepath.Join(folder, name+".log"), log, 0o644))
	}
	return err
}

// watchPauses returns a function that gives the longest time for which a client has seen no new round, since its last call.
// A round is dated at its close, so the dates would miss a wait for its certificate, or for a gateway.
func (n *network) watchPauses(ctx context.Context) func() time.Duration {
	const askEvery = 25 * time.Millisecond
	var mu sync.Mutex
	var longest time.Duration
	round, seenAt := uint64(0), time.Now()
	go func() {
		for sleep(ctx, askEvery) == nil {
			go func() { // a call that meets a restart rests before it tries again, so the next must not wait for it
				ctx, cancel := context.WithTimeout(ctx, time.Second)
				defer cancel()
				latest, err := n.client.Latest(ctx)
				mu.Lock()
				defer mu.Unlock()
				if err == nil && latest.Round > round {
					longest, round, seenAt = max(longest, time.Since(seenAt)), latest.Round, time.Now()
				}
			}()
		}
	}()
	return func() time.Duration {
		mu.Lock()
		defer mu.Unlock()
		defer func() { longest = 0 }()
		return max(longest, time.Since(seenAt)).Round(time.Millisecond)
	}
}

// switchInTurn returns the longest gap between two rounds.
func (n *network) switchInTurn(loading context.Context, absentee string, start time.Time) (longest time.Duration, err error) {
	counted, paused := n.watchCounters(loading), n.watchPauses(loading)
	_ = sleep(loading, time.Until(start)+betweenSwitches)
	fmt.Printf("  before, a client saw rounds at most %v apart:%s\n", paused(), counted())
	for _, command := range switches {
		gap, err := n.switchAndTime(loading, strings.Fields(command), absentee, start)
		if loading.Err() != nil {
			return 0, errors.New("the load ended first: raise -duration to 2m or more")
		} else if err != nil {
			return 0, err
		}
		_ = sleep(loading, betweenSwitches)
		seen := paused()
		longest = max(longest, gap, seen)
		fmt.Printf("    from the command until %v after it, a client saw rounds at most %v apart:%s\n", betweenSwitches, seen, counted())
	}
	return longest, nil
}

func (n *network) switchAndTime(ctx context.Context, command []string, absentee string, start time.Time) (time.Duration, error) {
	var result struct{ Round uint64 }
	began := time.Now()
	if _, err := n.command(ctx, &result, slices.Concat([]string{"upgrade"}, command, []string{"--dir", n.path(), "--without", absentee})...); err != nil {
		return 0, err
	}
	took := since(began)
	var longest, at, last, leftAfter int64
	for number := result.Round - 4; number <= result.Round+5; {
		round, err := n.client.Round(ctx, number)
		if err != nil && sleep(ctx, sampleEvery) == nil {
			continue // it is yet to come
		} else if err != nil {
			return 0, err
		}
		if last != 0 && round.Time-last > longest {
			longest, at = round.Time-last, last
		}
		if number == result.Round {
			leftAfter = round.Time
		}
		last, number = round.Time, number+1
	}
	fmt.Printf("  %s took %s; at most %d ms between rounds' closes, at %.0f s\n", strings.Join(command, " "), took, longest, time.UnixMilli(at).Sub(start).Seconds())
	fmt.Println("    ms from the last round's close:", n.stages(time.UnixMilli(leftAfter)))
	return time.Duration(longest) * time.Millisecond, nil
}

// checkPromises judges a history of the first subtrees, and reads them back.
func (n *network) checkPromises(ctx context.Context, history string, subtrees int) error {
	public, err := promises.LoadNetwork(n.file())
	if err != nil {
		return err
	}
	checker, gateways := promises.New(public, promises.Options{ClockSkew: 250 * time.Millisecond, Subtrees: subtrees}), promises.Dial(public, "")
	defer gateways.Close()
	if err := checker.ReadFiles(history); err != nil {
		return err
	}
	report, err := checker.Finish(ctx, gateways)
	fmt.Printf("  the promises, in %d of %d subtrees: %v\n", subtrees, proof.Subtrees, report)
	if err == nil && !report.Clean() {
		err = errors.New("a promise is broken")
	}
	return err
}
