// Command simulate runs a range of the simulation's seeds over many processes
// and prints a JSON summary, or replays one seed with its logs.
//
//	simulate -from 1 -count 100000 -workers 32
//	simulate -replay 4711 [-messages]
//
// It exits with 1 if a seed fails.
package main

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"

	"keelstone.example/keelstone/test/sim"
)

func main() {
	var s sweep
	flag.Uint64Var(&s.from, "from", 1, "the first seed")
	flag.Uint64Var(&s.count, "count", 100, "how many seeds to run")
	flag.IntVar(&s.workers, "workers", runtime.GOMAXPROCS(0), "how many processes run them")
	flag.IntVar(&s.maxFailures, "max-failures", 50, "stop once this many seeds have failed")
	replay := flag.Uint64("replay", 0, "run this one seed, and print its faults and the nodes' logs")
	messages := flag.Bool("messages", false, "with -replay, print every message too")
	worker := flag.Bool("worker", false, "run the seeds on standard input, and print a result for each")
	profile := flag.String("cpuprofile", "", "with -worker, write a CPU profile to this file")
	flag.Parse()

	var err error
	passed := true
	switch {
	case *worker:
		err = work(*profile)
	case *replay != 0:
		out := bufio.NewWriter(os.Stdout)
		result := sim.Run(*replay, out, *messages)
		passed, err = result.Check == "", json.NewEncoder(out).Encode(result)
		if err == nil {
			err = out.Flush()
		}
	default:
		summary := s.run()
		out := json.NewEncoder(os.Stdout)
		out.SetIndent("", "  ")
		passed, err = summary.Failed == 0, out.Encode(summary)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "simulate:", err)
	}
	if err != nil || !passed {
		os.Exit(1)
	}
}

func work(profile string) error {
	runtime.GOMAXPROCS(1)
	if profile != "" {
		f, err := os.Create(profile)
		if err != nil {
			return err
		}
		if err := pprof.StartCPUProfile(f); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for in.More() {
		var seed uint64
		if err := in.Decode(&seed); err != nil {
			return err
		}
		if err := out.Encode(sim.Run(seed, nil, false)); err != nil {
			return err
		}
	}
	return nil
}
