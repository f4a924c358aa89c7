package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/test/sim"
)

// hangAfter is how long one seed may take on the wall clock.
const hangAfter = 3 * time.Minute

// sweep runs a range of seeds in child processes, so that a seed that brings
// one down, or hangs it, is reported like any other failure.
type sweep struct {
	from, count          uint64
	workers, maxFailures int

	taken   atomic.Uint64
	mu      sync.Mutex
	summary sim.Summary
}

func (s *sweep) run() *sim.Summary {
	start := time.Now()
	s.summary = sim.Summary{From: s.from, Failures: []sim.Failure{}, Counts: map[string]int{}}
	var group sync.WaitGroup
	for range s.workers {
		group.Go(func() {
			for seed, ok := s.next(); ok; seed, ok = s.next() {
				s.serve(seed)
			}
		})
	}
	group.Wait()
	slices.SortFunc(s.summary.Failures, func(a, b sim.Failure) int { return cmp.Compare(a.Seed, b.Seed) })
	s.summary.Seconds = time.Since(start).Seconds()
	return &s.summary
}

func (s *sweep) next() (seed uint64, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.summary.Failed >= s.maxFailures {
		return 0, false
	}
	n := s.taken.Add(1) - 1
	return s.from + n, n < s.count
}

// serve runs seeds in one child, from this one on, until none is left or the child dies.
func (s *sweep) serve(seed uint64) {
	self, err := os.Executable()
	var stderr bytes.Buffer
	child := exec.Command(self, "-worker")
	child.Stderr = &stderr
	in, inErr := child.StdinPipe()
	out, outErr := child.StdoutPipe()
	err = errors.Join(err, inErr, outErr)
	if err == nil {
		err = child.Start()
	}
	if err != nil {
		s.add(sim.Result{Seed: seed, Check: "not-run", Detail: err.Error()})
		return
	}
	seed, err = s.feed(seed, in, out, child.Process)
	_ = in.Close() // it exits at the end of its input
	if exit := child.Wait(); err != nil {
		s.add(sim.Result{Seed: seed, Check: "process-died", Detail: fmt.Sprintf("%v: %.2000s", exit, stderr.String())})
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.summary.CPUSeconds += (child.ProcessState.UserTime() + child.ProcessState.SystemTime()).Seconds()
}

// feed returns the seed that got no result, if one did not.
func (s *sweep) feed(seed uint64, in io.Writer, out io.Reader, child *os.Process) (uint64, error) {
	results := json.NewDecoder(out)
	for ok := true; ok; seed, ok = s.next() {
		watchdog := time.AfterFunc(hangAfter, func() { _ = child.Kill() })
		var result sim.Result
		_, err := fmt.Fprintln(in, seed)
		if err == nil {
			err = results.Decode(&result)
		}
		watchdog.Stop()
		if err != nil {
			return seed, err
		}
		s.add(result)
	}
	return 0, nil
}

func (s *sweep) add(result sim.Result) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.summary.Add(result)
	if result.Check != "" {
		fmt.Fprintf(os.Stderr, "seed %d: %s: %.300s\n", result.Seed, result.Check, result.Detail)
	}
}
