package cli

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/recovery"
)

func init() { register(groupKeep, newRecoverCommand) }

func newRecoverCommand() *cobra.Command {
	var f operatorFlags
	var shards []string
	var hostsFile string
	var loss recovery.Loss
	cmd := &cobra.Command{
		Use:   "recover --dir D --shard S",
		Short: "Bring back a shard that has lost every replica",
		Long: `Finds the shard's leaves in the archive, and its last seconds on the committee's disks,
and checks them all against the newest certified round. If anything is missing, it
says what, and changes nothing. It goes back to an earlier round only with
--give-up-after, which is for the loss of every disk: see docs/tasks/every-disk-lost.md.

Then it has the certifiers stop the shard from accepting spends, in case it comes
back. It shuts the old replicas out for good, writes folders for new ones, and waits
until those have loaded the archive and take spends. On one machine, "keelstone up"
starts them. On many, copy each to its machine and start it there.

It needs five certifiers, which must have heard nothing of the shard for 20 rounds,
and it must be able to read the archive, even with --backup. After a full stop,
it also waits for every replica of the other shards, since one may
have later rounds than the certifiers.` + rerunHelp,
		Example: `  keelstone recover --dir net --shard 2
  keelstone recover --dir net --shard all --hosts new-machines.txt
  keelstone recover --dir net --shard 0 --backup shard-0.backup`,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			loss.Shards, err = parseShards(shards)
			if err != nil {
				return err
			}
			loss.Hosts, err = readHosts(hostsFile)
			if err != nil {
				return err
			}
			if cmd.Flags().Changed("give-up-after") && loss.GiveUpAfter == 0 {
				return usagef("--give-up-after must be round 1 or later")
			}
			loss.Token = os.Getenv(tokenVariable)
			return f.run(cmd, func(ctx context.Context, o *operator.Operator) (any, string, error) {
				r, err := recovery.Recover(ctx, o, loss)
				folders, lines := []string{}, []string{}
				for _, n := range r.Replicas {
					folders = append(folders, o.FolderOf(n))
				}
				for _, shard := range r.Shards {
					lines = append(lines, fmt.Sprintf("shard %d takes spends again, as of round %d", shard, r.Latest.Header.Round))
				}
				result := map[string]any{"shards": r.Shards, "round": r.Latest.Header.Round, "folders": folders}
				if r.GivenUp != nil {
					result["given_up"], lines = r.GivenUp, append(lines, describeGivenUp(r.GivenUp)...)
				}
				return result, strings.Join(lines, "\n"), err
			})
		},
	}
	f.addPlacing(cmd)
	cmd.Flags().StringSliceVar(&shards, "shard", nil, "the lost shard's `number`, several with commas between, or all")
	cmd.Flags().StringVar(&hostsFile, "hosts", "", "a `file` of machines for the new replicas (default: those of the old ones)")
	cmd.Flags().StringArrayVar(&loss.Backups, "backup", nil, "a lost shard's backup `file`, if the archive is not enough; may be repeated")
	cmd.Flags().StringSliceVar(&loss.Without, "without", nil,
		"go on without these replicas or former archives, by `name`; you state that the network has not run since the certifiers' data was written")
	cmd.Flags().Uint64Var(&loss.GiveUpAfter, "give-up-after", 0,
		"go on from the archive's last whole `round`, into a new archive; states that were spent in later rounds may be spent again")
	require(cmd, "shard")
	return cmd
}

func describeGivenUp(g *recovery.GivenUp) []string {
	lines := []string{
		fmt.Sprintf("the rounds after %d are GIVEN UP, and the states that were spent in them may be spent again", g.After),
		fmt.Sprintf("of the signed spends that the old archive has of them, %d are certified again, and %d cannot be", g.Certified, len(g.Lost)),
	}
	for _, state := range g.Lost {
		lines = append(lines, fmt.Sprint("  not certified again: ", state))
	}
	return append(lines,
		fmt.Sprintf("the archive is now %s: point prunes and mirrors there, and back up the operator's folder", g.NewArchive),
		"NOT YET SAFE: whoever kept a proof of those rounds can stop the network. Keep clients away until you have replaced a certifier, as docs/tasks/fork.md says")
}

// parseShards returns nil for all of them.
func parseShards(words []string) (shards []uint16, err error) {
	if len(words) == 1 && words[0] == "all" {
		return nil, nil
	}
	for _, word := range words {
		number, err := strconv.ParseUint(word, 10, 16)
		if err != nil {
			return nil, usagef("--shard takes numbers, or all, and not %q", word)
		}
		shards = append(shards, uint16(number))
	}
	if shards == nil {
		return nil, usagef("--shard needs a number, or all")
	}
	return shards, nil
}
