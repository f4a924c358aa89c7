// Run repeats the measurements of docs/performance.md. It starts a local
// network with "keelstone up", takes the named steps on it in order, prints a
// line for each figure, and deletes the network.
//
//	go build -o bin/keelstone ./cmd/keelstone
//	go run ./benchmarks/run -up '--leaves 20000000 --gateways 3' load lookups audit
//
// It uses only the command line, the Go client and the admin ports, so
// -keelstone may name the build of another commit. A wrong answer or a node's
// death ends it with exit code 1. CPU and memory figures need Linux.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"
)

type options struct {
	binary, parent, up, rates string
	rate, rows                int
	duration                  time.Duration
}

type step struct {
	help string
	run  func(context.Context, *network) error
}

var steps = map[string]step{
	"load":        {"bench's default mix, with each role's cores", load},
	"grpc":        {"the same, with streams over gRPC", loadOverGRPC},
	"calls":       {"the same, as single calls", loadAsCalls},
	"ladder":      {"each of -rates in turn, until p99 is over 2 s", ladder},
	"lookups":     {"unspent, recent and old states, one at a time and many at once", lookups},
	"old-lookups": {"each of -rates in lookups of old states, half of them hot, beside a load", oldLookups},
	"consistency": {"short proofs between random rounds", consistency},
	"audit":       {"audits of one spend's round, and of all rounds so far", audit},
	"follow":      {"load, while audit --follow runs", follow},
	"rebuild":     {"load, while a wiped follower rebuilds itself", rebuild},
	"restart":     {"stop every node, and start them again", restart},
	"fill":        {"load until spends are refused as full; needs --memory-cap", fill},
	"import":      {"init --import of -rows rows, beside the network", importList},
	"idle":        {"let rounds pass for -duration", idle},
}

func main() {
	var o options
	flag.StringVar(&o.binary, "keelstone", "bin/keelstone", "the `binary` to measure")
	flag.StringVar(&o.parent, "dir", "", "make the network under this `folder`, which should be on a real disk (default the temporary one)")
	flag.StringVar(&o.up, "up", "", "`flags` for keelstone up")
	flag.IntVar(&o.rate, "rate", 20_000, "fresh `spends` a second in a load")
	flag.DurationVar(&o.duration, "duration", 20*time.Second, "the length of a load")
	flag.StringVar(&o.rates, "rates", "20000,40000,60000", "the ladder's `rates`, rising")
	flag.IntVar(&o.rows, "rows", 10_000_000, "the `length` of the imported list")
	flag.Usage = usage
	flag.Parse()
	if slices.ContainsFunc(flag.Args(), func(name string) bool { return steps[name].run == nil }) {
		usage()
		os.Exit(2)
	}
	if err := run(o, flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "run:", err)
		os.Exit(1)
	}
}

func usage() {
	fmt.Fprintln(os.Stderr, "usage: run [flags] STEP...")
	for _, name := range slices.Sorted(maps.Keys(steps)) {
		fmt.Fprintf(os.Stderr, "  %-12s %s\n", name, steps[name].help)
	}
	flag.PrintDefaults()
}

func run(o options, names []string) (err error) {
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer cancel()
	n := &network{options: o}
	n.scratch, err = os.MkdirTemp(o.parent, "keelstone-run")
	if err != nil {
		return err
	}
	defer func() {
		n.stop()
		err = errors.Join(err, os.RemoveAll(n.scratch))
	}()

	fmt.Println(machine())
	start := time.Now()
	if err := n.start(ctx, strings.Fields(o.up)...); err != nil {
		return err
	}
	fmt.Printf("up %s: %s\n", o.up, n.started(start))
	for _, name := range names {
		if err := errors.Join(steps[name].run(ctx, n), n.checkAlive()); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

func since(start time.Time) string { return fmt.Sprintf("%.2f s", time.Since(start).Seconds()) }

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err()
}

func idle(ctx context.Context, n *network) error { return sleep(ctx, n.duration) }
