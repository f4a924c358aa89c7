// Command worker runs one scenario of package load, and prints its report as JSON.
// Its figures mean something only in the scaled build, which that package's test makes.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"os"
	"runtime"

	"keelstone.example/keelstone/test/sim/load"
)

func main() {
	seed := flag.Uint64("seed", 1, "picks the traffic and the times of faults")
	logs := flag.Bool("log", false, "print the nodes' logs, and a line for each second, on standard error")
	round := flag.Duration("round", 0, "the length of rounds, unless the scenario sets its own")
	flag.Parse()
	runtime.GOMAXPROCS(1)
	var log io.Writer
	if *logs {
		log = os.Stderr
	}
	report, err := load.Run(flag.Arg(0), *seed, *round, log)
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(report)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "worker:", err)
		os.Exit(1)
	}
}
