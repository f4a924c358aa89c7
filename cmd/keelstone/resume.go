package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/backup/vouch"
	"keelstone.example/keelstone/internal/sys/disk"
)

func init() { register(groupKeep, newResumeCommand) }

func newResumeCommand() *cobra.Command {
	var lastState, releaseLock bool
	cmd := &cobra.Command{
		Use:   "resume --last-state FOLDER...",
		Short: "Let nodes go on that are held back for something only you can know",
		Long: `A certifier or replica that was restored or wiped waits for its peers to vouch. After
a full stop each waits for the other nodes to answer, and a replica for the archive.
"keelstone status" says for what. If that cannot be had, only you can know whether the
network ran on without these disks.

With --last-state you state that it did not: this data is of a stopped network that
has not run since. If that is untrue, its later rounds are certified a second time,
and the vouchers spent in them can be spent again.

A node then goes on without what it was waiting for, which the command prints, and
without nothing else. So a restored node may ask again, for a node or an archive that is gone.
Five certifiers and most replicas of shard 0 are enough, and the rest follow. The
statement ends with the next certified round or restore, and does not count at a start
over 15 minutes later. A node that is shown a later round stops all the same.

--release-lock is for a network that the second release left stuck with no_base. It
lets each certifier, at its next start only, give up the lock that no round can be built
on. With it you state that the replicas of shard 0 are honest. If one is not, up to
three rounds can be certified a second time.`,
		Example: `  keelstone resume --last-state net/certifier-* net/aggregator-*
  keelstone resume --release-lock net/certifier-*`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			switch {
			case lastState && releaseLock:
				return usagef("--last-state and --release-lock are for different faults: give one")
			case releaseLock:
				return resume(cmd, dirs, allowRelease)
			case lastState:
				return resume(cmd, dirs, declareLastState)
			}
			return usagef("--last-state is required: it states that the network has not run since these nodes' data was written")
		},
	}
	cmd.Flags().BoolVar(&lastState, "last-state", false, "state that the network has not run since these nodes' data was written")
	cmd.Flags().BoolVar(&releaseLock, "release-lock", false, "let these certifiers give up a lock that the second release left stranded")
	return cmd
}

// resume takes a step in each folder. The step reports whether it applied, and what to say of the node.
func resume(cmd *cobra.Command, dirs []string, step func(*config.Folder) (bool, string, error)) error {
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
		applied, outcome, err := step(f)
		if err != nil {
			return fmt.Errorf("%s: %w", f.Name, err)
		}
		if applied {
			resumed = append(resumed, f.Name)
		}
		fmt.Fprintln(&text, f.Name, outcome)
	}
	return emit(cmd, map[string]any{"resumed": resumed}, text.String())
}

func declareLastState(f *config.Folder) (bool, string, error) {
	declared, err := vouch.DeclareLast(disk.OS(f.Path(config.DataDir)), time.Now())
	const taken = "takes its data as the network's last state"
	switch {
	case len(declared.Without) > 0:
		return true, taken + ", and goes on without " + strings.Join(declared.Without, ", "), err
	case declared.Restored:
		return true, taken, err
	}
	return false, "is not waiting for your word", err
}

func allowRelease(f *config.Folder) (bool, string, error) {
	if f.Self().Role != roster.Certifier {
		return false, "is not a certifier", nil
	}
	return true, "may release a stranded lock at its next start: restart it", certifier.AllowRelease(disk.OS(f.Path(config.DataDir)))
}
