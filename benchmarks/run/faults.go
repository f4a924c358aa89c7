package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

const (
	leaderMetric = "keelstone_aggregator_leader"
	// A starved process runs for a quarter of each period.
	starvedPeriod = 200 * time.Millisecond
)

func (n *network) leads(name string) bool { return n.metric(name, leaderMetric) == 1 }

// leader waits for shard 0 to have one.
func (n *network) leader(ctx context.Context) (name string, err error) {
	replicas := n.nodes("aggregator-0-")
	err = n.daemons[0].await(ctx, func() bool {
		i := slices.IndexFunc(replicas, n.leads)
		if i >= 0 {
			name = replicas[i]
		}
		return i >= 0
	})
	return name, err
}

func (n *network) signal(signal syscall.Signal, names ...string) (err error) {
	for _, name := range names {
		pid := n.pid(name)
		if pid == 0 {
			err = errors.Join(err, fmt.Errorf("%s died", name))
			continue
		}
		err = errors.Join(err, syscall.Kill(pid, signal))
	}
	return err
}

func (n *network) kill(ctx context.Context, name string) error {
	n.killedCPU.Store(name, n.cpuSeconds(name))
	if err := n.signal(syscall.SIGKILL, name); err != nil {
		return err
	}
	return n.daemons[0].await(ctx, func() bool { return n.pid(name) == 0 })
}

// revive starts a node again, and returns how long it took to be ready.
func (n *network) revive(ctx context.Context, name string) (string, error) {
	start := time.Now()
	node, err := n.spawn("node", n.path(name))
	if err == nil {
		err = node.await(ctx, func() bool { return n.ready(name) })
	}
	return since(start), err
}

// pause stops nodes for as long as during takes.
func (n *network) pause(during func() error, names ...string) error {
	err := n.signal(syscall.SIGSTOP, names...)
	if err == nil {
		err = during()
	}
	return errors.Join(err, n.signal(syscall.SIGCONT, names...))
}

// control sets or clears a fault control on every replica that could be the sequencer.
func (n *network) control(method, control, body string) error {
	return n.controlOn("aggregator-0-", method, control, body)
}

func (n *network) controlOn(prefix, method, control, body string) error {
	for _, name := range n.nodes(prefix) {
		if _, ok := n.askAdmin(name, method, "/faults/"+control, body); !ok {
			return fmt.Errorf("%s does not take %s: -keelstone must be built with -tags faults", name, control)
		}
	}
	return nil
}

func (n *network) certifyIn(d time.Duration) error {
	return n.control(http.MethodPut, "sequencer.slow", fmt.Sprintf(`{"duration": %q}`, d))
}

// slowCommittee runs at nine tenths of -rate. Certification takes 1.5 s, and in a spell it takes 3 s or fails.
func slowCommittee(ctx context.Context, n *network) (err error) {
	const usual, slow, failing = 1500 * time.Millisecond, 3 * time.Second, "failing"
	if err := n.certifyIn(usual); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.control(http.MethodDelete, "sequencer.slow", "")) }()
	spells := n.drawSpells(func(int) (int, string) {
		if n.random.IntN(2) == 0 {
			return between(n.random, 1, 3), failing
		}
		return between(n.random, 3, 15), "slow"
	})
	t, err := n.try(ctx, n.rate*9/10, func(ctx context.Context, start time.Time) (err error) {
		for _, s := range spells {
			if err != nil || sleep(ctx, time.Until(start.Add(seconds(s.from)))) != nil {
				break
			}
			if s.what == failing {
				err = n.control(http.MethodPut, "sequencer.fail", "{}")
			} else {
				err = n.certifyIn(slow)
			}
			_ = sleep(ctx, time.Until(start.Add(seconds(s.to)))) // the spell must end either way
			err = errors.Join(err, n.control(http.MethodDelete, "sequencer.fail", ""), n.certifyIn(usual))
		}
		return err
	}, impatient...)
	if err != nil {
		return err
	}
	fmt.Printf("slow-committee at %d/s\n", n.rate*9/10)
	calm := t.report.Period(0, len(t.Seconds)).Refused
	for _, s := range spells {
		during := t.report.Period(s.from, s.to)
		calm -= during.Refused
		fmt.Printf("  %v: %.2f%% of new spends certified; %s\n", s, 100*float64(during.Certified+during.Conflicts)/float64(during.Offered), percentiles(during.Waits))
	}
	fmt.Printf("  %d refused between spells\n", calm)
	t.print(n)
	return nil
}

// harm does something to a leader, and returns once it is well again, with a few words on what happened.
type harm func(ctx context.Context, leader string) (string, error)

// harmLeaders harms whoever leads, up to that many times, with 20 to 40 s of calm after each.
func (n *network) harmLeaders(ctx context.Context, label string, times int, do harm) error {
	var events []string
	t, err := n.try(ctx, n.rate, func(loading context.Context, start time.Time) error {
		at := start.Add(seconds(between(n.random, 5, 15)))
		for ; len(events) < times && at.Sub(start) < n.duration && sleep(loading, time.Until(at)) == nil; at = time.Now().Add(seconds(between(n.random, 20, 40))) {
			leader, err := n.leader(ctx)
			if err != nil {
				return err
			}
			what, err := do(ctx, leader)
			if err != nil {
				return err
			}
			events = append(events, fmt.Sprintf("%.0f s: %s", at.Sub(start).Seconds(), what))
		}
		return nil
	})
	if err != nil {
		return err
	}
	fmt.Printf("%s at %d/s\n", label, n.rate)
	for _, event := range events {
		fmt.Println(" ", event)
	}
	worst := t.worst(20)
	fmt.Printf("  the worst 20 s, from %d s: %s; %s\n", worst.From, outcomes(worst.Counts), percentiles(worst.Waits))
	t.print(n)
	return nil
}

const asOftenAsFits = 1 << 30

func leaderKilled(ctx context.Context, n *network) error {
	return n.harmLeaders(ctx, "leader-killed", asOftenAsFits, func(ctx context.Context, leader string) (string, error) {
		down := seconds(between(n.random, 0, 10))
		if err := errors.Join(n.kill(ctx, leader), sleep(ctx, down)); err != nil {
			return "", err
		}
		took, err := n.revive(ctx, leader)
		return fmt.Sprintf("%s killed, started after %v, ready in %s", leader, down, took), err
	})
}

func leaderStarved(ctx context.Context, n *network) error {
	return n.harmLeaders(ctx, "leader-starved", asOftenAsFits, func(ctx context.Context, leader string) (_ string, err error) {
		length := seconds(between(n.random, 5, 20))
		for end := time.Now().Add(length); err == nil && time.Now().Before(end); time.Sleep(starvedPeriod / 4) {
			err = n.pause(func() error { return sleep(ctx, starvedPeriod*3/4) }, leader)
		}
		return fmt.Sprintf("%s ran a quarter of the time for %v", leader, length), err
	})
}

// leaderOldDisk puts the leader back on the disk that it had before the load. Leaves are overwritten
// in place, so hard links would not do: the copy takes room unless the file system can share blocks.
func leaderOldDisk(ctx context.Context, n *network) error {
	victim, err := n.leader(ctx)
	if err != nil {
		return err
	}
	data, old := n.path(victim, "data"), filepath.Join(n.scratch, "old-disk")
	err = n.pause(func() error {
		out, err := exec.CommandContext(ctx, "cp", "-a", "--reflink=auto", data, old).CombinedOutput()
		if err != nil {
			return fmt.Errorf("copying %s's disk: %w: %s", victim, err, out)
		}
		syscall.Sync() // or the copy would be written during the load
		return nil
	}, n.nodes("aggregator-0-")...)
	if err == nil {
		err = n.giveLead(ctx, victim)
	}
	if err != nil {
		return err
	}
	return n.harmLeaders(ctx, "leader-old-disk", 1, func(ctx context.Context, leader string) (string, error) {
		if err := n.kill(ctx, victim); err != nil {
			return "", err
		}
		if err := errors.Join(os.RemoveAll(data), os.Rename(old, data)); err != nil {
			return "", err
		}
		took, err := n.revive(ctx, victim)
		return fmt.Sprintf("%s put back on its old disk while %s led, ready in %s", victim, leader, took), err
	})
}

// giveLead pauses one leader after another, until the named replica leads.
func (n *network) giveLead(ctx context.Context, name string) error {
	for range 20 {
		if err := errors.Join(sleep(ctx, settle), n.awaitReady(ctx)); err != nil {
			return err
		}
		leader, err := n.leader(ctx)
		if err != nil || leader == name {
			return err
		}
		if err := n.pause(func() error { return sleep(ctx, settle) }, leader); err != nil {
			return err
		}
	}
	return fmt.Errorf("%s does not take the lead", name)
}
