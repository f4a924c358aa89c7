package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"keelstone.example/keelstone/internal/ops/mirror"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/sys/sockets"
	"keelstone.example/keelstone/proof"
)

func init() {
	register(groupUse, newMirrorCommand)
	register(groupUse, newExportCommand)
}

type mirrorFlags struct {
	mirror.Options
	network networkFlags
	archive place
	listen  string
}

func newMirrorCommand() *cobra.Command {
	var f mirrorFlags
	cmd := &cobra.Command{
		Use:   "mirror --network F --archive PLACE --dir D",
		Short: "Check every round and signature in an archive, then follow it",
		Long: `Rebuilds the tree in D from the archive alone. For every round from the genesis it
checks the certificate, each owner's signature, and that no leaf was rewritten. It
stops with an error at the first round or object that fails. Otherwise it follows the
archive until interrupted, or stops at --to. Run again, it carries on where it was.

With --listen it serves a gateway's API, except for spends.`,
		Example: `  keelstone mirror --network net/network.json --archive archive --dir copy --to 1000
  keelstone mirror --network network.json --archive s3://vouchers/archive --dir copy --listen 127.0.0.1:7500`,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	f.network.addFile(cmd)
	textFlag(cmd, &f.archive, "archive", "the archive's `place`: "+placeHelp)
	flags := cmd.Flags()
	flags.StringVar(&f.Dir, "dir", "", "the mirror's own `folder`")
	flags.Uint64Var(&f.To, "to", 0, "stop at this `round` (default: follow)")
	flags.Uint64Var(&f.TrustTo, "trust-to", 0, "check no signature up to this `round`, for an archive that lacks those spends")
	flags.DurationVar(&f.Patience, "timeout", 30*time.Second, "with --to, how long to wait for each object")
	flags.StringVar(&f.listen, "listen", "", "serve lookups, audits and rounds at this `address`")
	require(cmd, "archive", "dir")
	cmd.MarkFlagsMutuallyExclusive("to", "listen")
	return cmd
}

func (f *mirrorFlags) run(cmd *cobra.Command) (err error) {
	if f.Dir == "" || f.Patience <= 0 {
		return usagef("--dir must not be empty, and --timeout must be more than zero")
	}
	if !cmd.Flags().Changed("to") {
		f.To = mirror.Forever
	}
	f.Network, err = f.network.load()
	if err == nil {
		f.Bucket, err = bucket.Open(string(f.archive))
	}
	if err != nil {
		return err
	}
	f.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
	sometimes := rate.Sometimes{Interval: 5 * time.Second}
	f.Checked = func(h proof.Header) {
		if h.Round == 0 { // the genesis has no date
			return
		}
		sometimes.Do(func() {
			warn(cmd, "checked up to round %d, which closed %v ago", h.Round, time.Since(time.UnixMilli(h.Time)).Round(10*time.Millisecond))
		})
	}
	m, err := mirror.Open(cmd.Context(), f.Options)
	if err != nil {
		return err
	}
	err = errors.Join(f.follow(cmd, m), m.Close())
	if gap, is := errors.AsType[*mirror.GapError](err); is {
		return fmt.Errorf("%w\nTo take the committee's word that their owners signed, add --trust-to %d", err, gap.Last)
	}
	if err != nil {
		return err
	}
	h := m.Latest()
	text := fmt.Sprintf("round   %d\nroot    %s\nleaves  %s", h.Round, h.Root, count(h.Leaves))
	if m.TrustedTo() > 0 {
		text += fmt.Sprintf("\nSignatures up to round %d were not checked.", m.TrustedTo())
	}
	return emit(cmd, map[string]any{"round": h.Round, "root": h.Root, "leaves": h.Leaves, "trusted_to": m.TrustedTo()}, text)
}

func (f *mirrorFlags) follow(cmd *cobra.Command, m *mirror.Mirror) error {
	if f.listen != "" {
		l, err := sockets.Listen(&net.ListenConfig{}, cmd.Context(), "tcp", f.listen)
		if err != nil {
			return err
		}
		defer l.Close()
		front, err := m.Serve(l)
		if err != nil {
			return err
		}
		defer front.Close()
		say(cmd, "serving at %s", l.Addr())
	}
	err := m.Run(cmd.Context())
	if f.To == mirror.Forever && errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

func newExportCommand() *cobra.Command {
	var dir string
	var span spanFlags
	cmd := &cobra.Command{
		Use:   "export --dir D [--from A] --to B",
		Short: "List the leaves that some rounds certified, from a mirror",
		Long: `Prints the leaves with A < round <= B as JSON Lines, in order of state ID. With no
--from, or --from 0, it prints every leaf up to round B, also those that the network
began with. A period from a date has those if it has round 1. The number of leaves,
for init --expect-states, goes to standard error. The mirror may be running.

` + datesHelp,
		Example: `  keelstone export --dir copy --to 1000 > leaves.jsonl`,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			fromDate := span.from.date != nil
			if err := span.resolve(cmd, func(at time.Time) (uint64, error) { return mirror.RoundAt(dir, at) }); err != nil {
				return err
			}
			var leaves uint64
			if !fromDate || span.to.round > 0 { // or else the period ended before the network began
				leaves, err = mirror.Export(cmd.Context(), dir, span.from.round, span.to.round, cmd.OutOrStdout())
			}
			if err == nil {
				cmd.PrintErrf("exported %d states\n", leaves)
			}
			return err
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the mirror's `folder`")
	cmd.Flags().Var(&span.from, "from", "list the rounds after this `round` or date")
	cmd.Flags().Var(&span.to, "to", "up to and including this `round` or date")
	require(cmd, "dir", "to")
	return cmd
}
