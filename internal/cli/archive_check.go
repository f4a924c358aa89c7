package cli

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/ops/recovery/lostdata"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// askNetworkFor bounds the wait for a network that may well be stopped.
const askNetworkFor = 5 * time.Second

type checkArchiveFlags struct {
	network        networkFlags
	archive        place
	to, spendsFrom uint64
}

func newCheckArchiveCommand() *cobra.Command {
	var f checkArchiveFlags
	cmd := &cobra.Command{
		Use:   "check --network F --archive PLACE",
		Short: "Read an archive back as a recovery would, and name what is missing or damaged",
		Long: `Verifies every round, rebuilds each subtree from its base and the leaves since, and
compares it with its certified root. Then it reads every run's signed spends, which a
new mirror needs. It exits with 0 only if every shard could be recovered from the
archive alone, and it met no damage. It changes nothing.

An archive that has lost its end looks whole, so it also has the certifiers confirm
the newest round, and waits up to --timeout for the archive to have that. If they
do not, it cannot tell, and fails: give --to the newest round that you know of.

It sorts the leaves since the bases in $TMPDIR, at 72 bytes each. It does not check
owners' signatures: "keelstone mirror" does.`,
		Example: `  keelstone archive check --network network.json --archive s3://vouchers/archive
  keelstone archive check --network network.json --archive /mnt/last-week --to 600000`,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	f.network.add(cmd)
	textFlag(cmd, &f.archive, "archive", "the archive's `place`: "+placeHelp)
	cmd.Flags().Uint64Var(&f.to, "to", 0, "check up to this `round`, and do not ask the network")
	cmd.Flags().Uint64Var(&f.spendsFrom, "spends-from", 0, "read signed spends only from this `round` on, as when you have deleted older ones")
	require(cmd, "archive")
	return cmd
}

func (f *checkArchiveFlags) run(cmd *cobra.Command) error {
	if err := refuseZeros(cmd, "to"); err != nil {
		return err
	}
	network, c, err := f.network.connect()
	if err != nil {
		return err
	}
	defer c.Close()
	drill := lostdata.Drill{Network: network, Patience: f.network.options.Timeout, To: f.to, SpendsFrom: f.spendsFrom}
	b, err := bucket.Open(string(f.archive))
	if err == nil {
		drill.Archive, err = archive.Open(cmd.Context(), b, network.ID)
	}
	if err != nil {
		return fmt.Errorf("cannot read the archive at %s: %w", f.archive, err)
	}
	var noEnd error
	if f.to == 0 {
		drill.Running, noEnd = newestRound(cmd.Context(), c)
	}
	scratch, err := os.MkdirTemp("", "keelstone-check-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	bar := newProgress(cmd)
	drill.Scratch, drill.Waiting = disk.OS(scratch), bar.show
	verdict, err := drill.Run(cmd.Context())
	bar.clear()
	if err != nil {
		return err
	}
	if noEnd != nil && len(verdict.Problems) == 0 {
		return fmt.Errorf("the archive is sound up to round %d, but the certifiers confirmed no newest round, so this cannot tell whether it has lost its end: "+
			"try again while the network serves lookups, or give --to the newest round that you know of (%s)", verdict.Round.Round, noEnd.Error())
	}
	return reportVerdict(cmd, verdict, drill.Running)
}

// newestRound returns the network's newest round. With an error it is only one that a gateway gave, which may be old, or nil.
// The certifiers confirm it with a lookup of any state that is unspent. Of two, one will do if the other's shard is down.
func newestRound(ctx context.Context, c *client.Client) (*proof.Header, error) {
	asking, cancel := context.WithTimeout(ctx, askNetworkFor)
	defer cancel()
	latest, err := c.Latest(asking)
	if err != nil {
		return nil, err
	}
	for _, state := range []proof.Hash{{0}, {proof.Subtrees - 1}} {
		rand.Read(state[1:])
		var result client.Result
		if result, err = c.Lookup(ctx, state, latest.Round); err == nil {
			return &result.Checkpoint.Header, nil
		}
	}
	return &latest.Header, err
}

func reportVerdict(cmd *cobra.Command, v lostdata.Verdict, running *proof.Header) error {
	intact := len(v.Problems) == 0
	result := map[string]any{
		"intact": intact, "recoverable": v.Recoverable, "round": v.Round.Round, "root": v.Round.Root, "leaves": v.Round.Leaves,
		"network_round": nil, "problems": append([]lostdata.Problem{}, v.Problems...),
	}
	if running != nil {
		result["network_round"] = running.Round
	}
	var text strings.Builder
	switch {
	case intact:
		fmt.Fprintf(&text, "intact: every shard could be recovered as of round %d, with %s leaves and the root %s\n", v.Round.Round, count(v.Round.Leaves), v.Round.Root)
	case v.Recoverable:
		fmt.Fprintf(&text, "the archive is DAMAGED, though every shard could still be recovered as of round %d:\n", v.Round.Round)
	default:
		text.WriteString("the archive alone CANNOT recover every shard:\n")
	}
	for _, p := range v.Problems {
		fmt.Fprintf(&text, "  %s\n", strings.TrimPrefix(p.Object+": "+p.What, ": "))
	}
	if err := emit(cmd, result, text.String()); err != nil || intact {
		return err
	}
	return exitCode(exitError)
}
