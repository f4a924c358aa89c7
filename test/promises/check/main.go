// Command check tests recorded client histories against Keelstone's promises.
// It exits with 0 if they hold, 1 if one is broken, and 2 if it could not tell.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"time"

	"keelstone.example/keelstone/test/promises"
)

const usage = `Usage: check --network network.json [flags] HISTORY...

Checks histories from "keelstone bench --history" as one record, then reads the
healed network back. Gateways that want a token get $KEELSTONE_TOKEN.

`

func main() {
	var o promises.Options
	network := flag.String("network", "", "the network's public `file`")
	offline := flag.Bool("offline", false, "judge the histories alone, with no read-back")
	asJSON := flag.Bool("json", false, "print the report as JSON")
	timeout := flag.Duration("timeout", time.Hour, "give up on the read-back after this long")
	flag.BoolVar(&o.Complete, "complete", false, "the histories hold every spend ever sent, so check the leaf counts too")
	flag.DurationVar(&o.ClockSkew, "clock-skew", 250*time.Millisecond, "how far the clients' clocks may be from the certifiers'")
	flag.BoolVar(&o.GatewaysLost, "gateways-lost", false, "clients lost gateways while a shard was down, so an expiry may have gone unannounced")
	flag.BoolVar(&o.TrustFresh, "trust-fresh", false, "skip the owner signatures of bench's ordinary spends")
	flag.IntVar(&o.Subtrees, "subtrees", 256, "check only the states in the first `n` of the 256 subtrees")
	flag.Func("paused", "`FROM,TO` in Unix seconds: more than two certifiers were down (may be repeated)", func(text string) error {
		window, err := parseWindow(text)
		o.Pauses = append(o.Pauses, window)
		return err
	})
	flag.Func("lost", "`SHARD,AT`: that shard lost every replica at that Unix second, and was recovered (may be repeated)", func(text string) error {
		loss, err := parseLoss(text)
		o.Losses = append(o.Losses, loss)
		return err
	})
	flag.Func("down", "`SHARD,FROM,TO` in Unix seconds: that shard was down, so its spends may expire (may be repeated)", func(text string) error {
		outage, err := parseOutage(text)
		o.Outages = append(o.Outages, outage)
		return err
	})
	flag.BoolVar(&o.AllowKnown, "allow-known", false, fmt.Sprint("only count the rules that are known to be broken: ", promises.KnownBroken))
	flag.Usage = func() { fmt.Fprint(flag.CommandLine.Output(), usage); flag.PrintDefaults() }
	flag.Parse()
	if *network == "" || flag.NArg() == 0 || o.Subtrees < 1 || o.Subtrees > 256 {
		flag.Usage()
		os.Exit(2)
	}

	report, err := check(*network, o, *offline, *timeout)
	if report != nil && *asJSON {
		err = errors.Join(err, json.NewEncoder(os.Stdout).Encode(report))
	} else if report != nil {
		fmt.Println(report)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "the check is incomplete:", err)
	}
	if report != nil && !report.Clean() {
		os.Exit(1)
	} else if err != nil {
		os.Exit(2)
	}
}

func check(path string, o promises.Options, offline bool, timeout time.Duration) (*promises.Report, error) {
	network, err := promises.LoadNetwork(path)
	if err != nil {
		return nil, err
	}
	c := promises.New(network, o)
	if err := c.ReadFiles(flag.Args()...); err != nil {
		return nil, err
	}
	if offline {
		return c.Finish(context.Background(), nil)
	}
	if len(network.Gateways) == 0 {
		return nil, fmt.Errorf("%s lists no gateway: use --offline", path)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return c.Finish(ctx, promises.Dial(network, os.Getenv("KEELSTONE_TOKEN")))
}

func parseWindow(text string) (promises.Window, error) {
	first, second, _ := strings.Cut(text, ",")
	from, errFrom := strconv.ParseFloat(first, 64)
	to, errTo := strconv.ParseFloat(second, 64)
	return promises.Window{From: time.UnixMilli(int64(from * 1000)), To: time.UnixMilli(int64(to * 1000))}, errors.Join(errFrom, errTo)
}

func parseOutage(text string) (promises.Outage, error) {
	first, rest, _ := strings.Cut(text, ",")
	shard, errShard := strconv.ParseUint(first, 10, 16)
	window, errWindow := parseWindow(rest)
	return promises.Outage{Shard: uint16(shard), Window: window}, errors.Join(errShard, errWindow)
}

func parseLoss(text string) (promises.Loss, error) {
	first, second, _ := strings.Cut(text, ",")
	shard, errShard := strconv.ParseUint(first, 10, 16)
	at, errAt := strconv.ParseFloat(second, 64)
	return promises.Loss{Shard: uint16(shard), At: time.UnixMilli(int64(at * 1000))}, errors.Join(errShard, errAt)
}
