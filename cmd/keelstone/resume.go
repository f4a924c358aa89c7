package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/ops/backup/vouch"
	"keelstone.example/keelstone/internal/sys/disk"
)

func init() { register(groupKeep, newResumeCommand) }

func newResumeCommand() *cobra.Command {
	var lastState bool
	cmd := &cobra.Command{
		Use:   "resume --last-state FOLDER...",
		Short: "Let restored nodes start when no peer is left to vouch for them",
		Long: `A certifier or replica that was restored or wiped waits for intact peers. If there
are none, only you can know whether the network ran on after the backups.

With --last-state you state that it did not: the backups are of a stopped network
that has not run since. If that is untrue, its later rounds are certified a second
time, and the vouchers spent in them can be spent again.

The nodes may be running. Five certifiers and most replicas of shard 0 are enough,
and the rest follow. The statement ends with the next restore.`,
		Example: `  keelstone resume --last-state net/certifier-* net/aggregator-*`,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			if !lastState {
				return usagef("--last-state is required: it states that the network has not run since these backups")
			}
			return declareLastState(cmd, dirs)
		},
	}
	cmd.Flags().BoolVar(&lastState, "last-state", false, "state that the network has not run since these nodes' backups")
	return cmd
}

func declareLastState(cmd *cobra.Command, dirs []string) error {
	var folders []*config.Folder
	for _, dir := range dirs {
		f, err := config.Load(dir)
		if err != nil {
			return err
		}
		folders = append(folders, f)
	}
	resumed := []string{}
	var text strings.Builder
	for _, f := range folders {
		restored, err := vouch.DeclareLast(disk.OS(f.Path(config.DataDir)))
		if err != nil {
			return fmt.Errorf("%s: %w", f.Name, err)
		}
		if !restored {
			fmt.Fprintf(&text, "%s is not waiting with restored data\n", f.Name)
			continue
		}
		resumed = append(resumed, f.Name)
		fmt.Fprintf(&text, "%s takes its restored data as the network's last state\n", f.Name)
	}
	return emit(cmd, map[string]any{"resumed": resumed}, text.String())
}
