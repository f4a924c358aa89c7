// Run repeats the measurements of docs/reference/performance.md. It starts a local
// network with "keelstone up", takes the named steps on it in order, prints a
// line for each figure, and deletes the network.
//
//	go build -o bin/keelstone ./cmd/keelstone
//	go run ./benchmarks/run -up '--leaves 20000000 --gateways 3' load lookups audit
//
// The steps for uneven traffic and faults take -rate as the network's peak, and may follow each other:
//
//	go build -tags faults -o bin/keelstone ./cmd/keelstone
//	go run ./benchmarks/run -up '--leaves 200000000 --gateways 3 --memory-cap 2GiB' -rate 150000 -duration 5m \
//		bursts mix old-states slow-committee leader-killed surges
//
// The overload step prints each figure beside its mark. Its full links need a loopback of their own:
//
//	unshare -rn sh -c "ip link set lo up; go run ./benchmarks/run -up '--leaves 1000000' \
//		-server-cores 0-3 -load-cores 4-31 -rate 40000 -duration 1m overload"
//
// It uses only the command line, the Go client and the admin ports, so
// -keelstone may name the build of another commit, with -bench naming this one's.
// A wrong answer or a node's death ends it with exit code 1. CPU and memory figures need Linux.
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
	"slices"
	"strings"
	"syscall"
	"time"
)

type options struct {
	binary, parent, up, rates string
	rate, rows, crowded       int
	duration                  time.Duration
	benchBinary               string
	capacity                  int
	crowd, packets            float64
	seed                      uint64
	bySecond                  bool
	cases                     string
	serverCores, loadCores    string
	gatewayCores              string
}

type step struct {
	help string
	run  func(context.Context, *network) error
}

var steps = map[string]step{
	"load":        {"bench's default mix, with each role's cores", load},
	"cost":        {"the servers' processor time over -duration, idle and then at -rate, and the bytes between them", cost},
	"far-cost":    {"the same, across a round trip of 30 ms; needs --sites, and -tags faults", farCost},
	"grpc":        {"the same, with streams over gRPC", loadOverGRPC},
	"calls":       {"the same, as single calls", loadAsCalls},
	"ladder":      {"each of -rates in turn, until p99 is over 2 s", ladder},
	"lookups":     {"unspent, recent and old states, one at a time and many at once", lookups},
	"lone":        {"one request at a time by each carrier, on an idle network and then beside a load; needs --leaves", lone},
	"prove":       {"bundles of one state and of the most, and lists of states; needs --leaves", prove},
	"old-lookups": {"each of -rates in lookups of old states, half of them hot, beside a load", oldLookups},
	"consistency": {"short proofs between random rounds", consistency},
	"audit":       {"audits of one spend's round, and of all rounds so far", audit},
	"follow":      {"load, while audit --follow runs", follow},
	"rebuild":     {"load, while a wiped follower rebuilds itself", rebuild},
	"move":        {"move a follower, which copies the leaves of -crowded", move},
	"far-move":    {"the same, across a round trip of 30 ms; needs --sites, and -tags faults", farMove},
	"loaded-move": {"load, while a follower moves", loadedMove},
	"repair":      {"load, while a destroyed follower is replaced unattended; needs --spares and --repair-after", repair},
	"double":      {"load, while one command doubles the shards", double},
	"restart":     {"stop every node, and start them again", restart},
	"fill":        {"load until spends are refused as full; needs --memory-cap", fill},
	"import":      {"init --import of -rows rows, beside the network", importList},
	"idle":        {"let rounds pass for -duration", idle},

	"phones":          {"the gateways' time for a spend, with four in five from phones; only phones' steps may follow", phones},
	"phones-datagram": {"the same, with all by datagram", phonesByDatagram},
	"phones-https":    {"the same, with all by HTTPS, at a tenth of -rate", phonesByHTTPS},

	"bursts":          {"short bursts of twice -rate, with reads and replays of old states", bursts},
	"mix":             {"bursts, uploads and reads as -seed draws them; another mix each time it is named", drawnMix},
	"old-states":      {"two thirds of -rate, beside two fifths of it in lookups of old states", oldStates},
	"large-replica":   {"-rate beside lookups of old states, and then three kills; for one shard of many --leaves", largeReplica},
	"slow-committee":  {"slow certification, with spells of worse; needs -tags faults", slowCommittee},
	"frozen-seats":    {"load, while two of the seats that check it are frozen", frozenSeats},
	"shard-killed":    {"load, and a third of the way through the last shard dies; needs --shards 3 or more", shardKilled},
	"slow-agents":     {"load, in turn with the certifiers' keys in files and in agents that take 10 ms a signature", slowAgents},
	"leader-killed":   {"load, while one leader after another is killed and returns", leaderKilled},
	"leader-starved":  {"the same, but each runs a quarter of the time for a while", leaderStarved},
	"leader-old-disk": {"load, while the leader goes back to an old disk; copies one replica's data", leaderOldDisk},
	"hostile":         {"load, with a tenth of the spends hostile", hostile},
	"surges":          {"load, with surges of four and two times -capacity", surges},
	"overload":        {"measure the capacity, and judge pauses, surges of -duration, floods and full links; needs -tags faults", overload},

	"on-sale":             {"measure the capacity by datagram, and judge a -crowd of patient phones for -duration; needs -tags faults", onSale},
	"on-sale-narrow":      {"the same, with a waiting room's address beside each gateway's, and -packets on each", onSaleNarrow},
	"on-sale-one-address": {"the same, with -packets on each gateway's only address", onSaleOneAddress},
}

func main() {
	var o options
	flag.StringVar(&o.binary, "keelstone", "bin/keelstone", "the `binary` to measure")
	flag.StringVar(&o.benchBinary, "bench", "", "the `binary` that sends the load (default -keelstone)")
	flag.Uint64Var(&o.seed, "seed", uint64(rand.Uint32()), "decides the mixes, and when faults and surges come")
	flag.IntVar(&o.capacity, "capacity", 0, "the `spends` a second that the network can certify (default -rate; overload measures it)")
	flag.Float64Var(&o.crowd, "crowd", 3.3, "an on-sale's phones come at this `multiple` of the capacity")
	flag.Float64Var(&o.packets, "packets", 6.4, "the packets that each of an on-sale's narrow links carries each way, as a `multiple` of the capacity")
	flag.BoolVar(&o.bySecond, "seconds", false, "print each second of a load with uneven traffic or faults")
	flag.StringVar(&o.parent, "dir", "", "make the network under this `folder`, which should be on a real disk (default the temporary one)")
	flag.StringVar(&o.up, "up", "", "`flags` for keelstone up")
	flag.IntVar(&o.rate, "rate", 20_000, "fresh `spends` a second in a load")
	flag.DurationVar(&o.duration, "duration", 20*time.Second, "the length of a load")
	flag.StringVar(&o.rates, "rates", "20000,40000,60000", "the ladder's `rates`, rising")
	flag.IntVar(&o.rows, "rows", 10_000_000, "the `length` of the imported list")
	flag.IntVar(&o.crowded, "crowded", 0, "start with this many `leaves` in one subtree; -up then has flags for init")
	flag.StringVar(&o.cases, "cases", "", "play only the cases of overload whose names match this `pattern`")
	flag.StringVar(&o.serverCores, "server-cores", "", "keep the nodes to these `cores`, such as 0-7, with taskset")
	flag.StringVar(&o.gatewayCores, "gateway-cores", "", "move the gateways of overload to these `cores`")
	flag.StringVar(&o.loadCores, "load-cores", "", "keep bench to these `cores`")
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
		fmt.Fprintf(os.Stderr, "  %-16s %s\n", name, steps[name].help)
	}
	flag.PrintDefaults()
}

func run(o options, names []string) (err error) {
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer cancel()
	n := &network{options: o, random: rand.New(rand.NewPCG(o.seed, 0))}
	n.scratch, err = os.MkdirTemp(o.parent, "keelstone-run")
	if err != nil {
		return err
	}
	defer func() {
		n.stop()
		err = errors.Join(err, os.RemoveAll(n.scratch))
	}()

	fmt.Printf("%s; seed %d\n", machine(), o.seed)
	flags := strings.Fields(o.up)
	if o.crowded > 0 {
		if err := n.crowdedGenesis(ctx, flags); err != nil {
			return err
		}
		flags = nil
	}
	start := time.Now()
	if err := n.start(ctx, flags...); err != nil {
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
