package cli

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/ops/monitor"
	"keelstone.example/keelstone/proof"
)

func init() { register(groupUse, newAuditCommand) }

type auditFlags struct {
	network             networkFlags
	span                spanFlags
	follow, headersOnly bool
	out                 proofOut
}

func newAuditCommand() *cobra.Command {
	var f auditFlags
	cmd := &cobra.Command{
		Use:   "audit --network F --from A --to B",
		Short: "Check every insert between two rounds, trusting nobody",
		Long: `Checks that round B's tree is round A's with leaves added, and none changed or
removed. It trusts not even the committee, and reads a witness of every insert.

With --follow it checks each round as it comes, from A (default: the newest) to B
(default: until interrupted), and compares what every gateway says. If two
certificates disagree it prints evidence, which "keelstone verify" accepts, and
exits with 1. One gateway that lies or fails does not stop it.

Unless the network is open to all, an audit needs a --token that was made with
"keelstone token add --audit". --headers-only does not.

` + datesHelp,
		Example: `  keelstone audit --network net/network.json --from 0 --to 10
  keelstone audit --network net/network.json --follow --out evidence.json`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := f.check(cmd); err != nil {
				return err
			}
			network, c, err := f.network.connect()
			if err != nil {
				return err
			}
			defer c.Close()
			if err := f.span.resolveOnline(cmd, c); err != nil {
				return err
			}
			if f.follow {
				return f.runFollow(cmd, network, c)
			}
			return f.runOnce(cmd, c)
		},
	}
	f.network.add(cmd)
	f.span.add(cmd)
	cmd.Flags().BoolVar(&f.follow, "follow", false, "keep checking rounds as they come")
	cmd.Flags().BoolVar(&f.headersOnly, "headers-only", false, "with --follow: check certificates and their chain, but not the inserts")
	cmd.Flags().StringVar((*string)(&f.out), "out", "", "with --follow: also write any evidence to this `file`")
	return cmd
}

func (f *auditFlags) check(cmd *cobra.Command) error {
	switch {
	case !f.follow && (f.headersOnly || f.out != ""):
		return usagef("--headers-only and --out go with --follow")
	case !f.follow || cmd.Flags().Changed("from") && cmd.Flags().Changed("to"):
		return errors.Join(f.span.check(cmd), f.out.check())
	case !cmd.Flags().Changed("to"):
		f.span.to.round = math.MaxUint64
	}
	return f.out.check()
}

func (f *auditFlags) runOnce(cmd *cobra.Command, c *client.Client) error {
	bar := newProgress(cmd)
	audit, err := c.Audit(cmd.Context(), f.span.from.round, f.span.to.round, func(done float64) { bar.step("auditing", done) })
	bar.clear()
	if err != nil {
		return err
	}
	result := newSpanResult(audit.From, audit.To.Header)
	result.Inserted = &audit.Inserted
	return emit(cmd, result, result.String())
}

func (f *auditFlags) runFollow(cmd *cobra.Command, network *proof.Network, c *client.Client) (err error) {
	o := monitor.Options{
		Network: network, Any: c, To: f.span.to.round, HeadersOnly: f.headersOnly,
		Warn: func(err error) { warn(cmd, "%v", err) },
		Checked: func(from, to proof.Header) {
			say(cmd, "round %d checked: root %s, %s leaves since round %d", to.Round, to.Root, count(to.Leaves-from.Leaves), from.Round)
		},
	}
	if cmd.Flags().Changed("from") {
		o.From, err = c.Round(cmd.Context(), f.span.from.round)
	} else {
		o.From, err = c.Latest(cmd.Context())
		if err == nil && o.From.Round > o.To {
			err = usagef("round %d is past: give --from too", o.To)
		}
	}
	if err != nil {
		return err
	}
	options := f.network.options
	urls := options.Gateways
	if urls == nil {
		urls = network.Gateways
	}
	for _, url := range urls {
		options.Gateways = []string{url}
		one, err := client.New(network, options)
		if err != nil {
			return err
		}
		defer one.Close()
		o.Gateways = append(o.Gateways, one)
	}
	last, err := monitor.Follow(cmd.Context(), o)
	if fork, ok := errors.AsType[*monitor.ForkError](err); ok {
		return f.reportFork(cmd, fork)
	} else if err != nil {
		return err
	}
	if cmd.Flags().Changed("to") && last.Round < o.To {
		return context.Canceled
	}
	result := newSpanResult(o.From.Header, last)
	if !f.headersOnly {
		result.Inserted = new(last.Leaves - o.From.Leaves)
	}
	return emit(cmd, result, result.String())
}

func (f *auditFlags) reportFork(cmd *cobra.Command, fork *monitor.ForkError) error {
	advice := "Keep this evidence; anyone can check it with `keelstone verify`."
	if fork.AccusesNobody {
		advice = "Some who signed the false one have since retired, and may have deceived the rest, so `keelstone verify` " +
			"takes this evidence only with a network.json from before they left. Clients with such a file believe that round."
	}
	warn(cmd, "%v. %s", fork, advice)
	file := fork.Evidence.Encode()
	if err := f.out.writeBytes(file); err != nil {
		warn(cmd, "%v", err)
	}
	if err := emit(cmd, fork.Evidence, string(file)); err != nil {
		return fmt.Errorf("cannot print the evidence: %w", err)
	}
	return exitCode(exitError)
}
