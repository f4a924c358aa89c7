package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/rollback"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/pidfile"
	"keelstone.example/keelstone/internal/sys/sudo"
)

func init() { register(groupKeep, newResumeCommand) }

func newResumeCommand() *cobra.Command {
	var lastState, releaseLock bool
	cmd := &cobra.Command{
		Use:   "resume --last-state FOLDER...",
		Short: "Let nodes go on that are held back for something only you can know",
		Long: `After a full stop each certifier and replica waits for the other nodes to answer, and a
replica for the archive. A certifier whose data is new, wiped, restored or copied also
waits for five others whose data is not. "keelstone status" says what each waits for, and the
newest round that it knows. If that cannot be had, only you can know whether the
network ran on.

With --last-state you state that it did not: no later round was ever certified, and no node
has been moved or replaced since the folder's chain.json. So copy the newest into a
restored folder before you start it. If the statement is untrue, rounds are certified a
second time, and the vouchers spent in them can be spent again. The command prints the
round, its date and the roster's version.

Start the nodes first. Only a node that is running and waiting takes the statement, and
it forgets it when it stops, so that no snapshot of its disk can bring it back.

A node then goes on without what it was waiting for, which the command prints, and
without nothing else. So it may ask again, for a node or an archive that is gone.
A certifier that goes on without a replica gives up the accepted spends that only it had.
Five certifiers and the replicas that ask are enough, and the rest follow. A node
that is shown a later round stops all the same.

--release-lock is for a network that the second release left stuck with no_base. It
lets each certifier, at its next start only, give up the lock that no round can be built
on. With it you state that all the replicas are honest. If one is not, up to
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

// resume takes a step in each folder. The step reports whether it applied, and what to say of the node. All
// are taken at once, so that the first nodes do not go on while the command still waits for the others.
func resume(cmd *cobra.Command, dirs []string, step func(*config.Folder) (bool, string, error)) error {
	var folders []*config.Folder
	for _, dir := range dirs {
		f, err := config.Load(dir)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(folders, func(other *config.Folder) bool { return other.Dir == f.Dir }) {
			folders = append(folders, f)
		}
	}
	applied, outcomes, errs := make([]bool, len(folders)), make([]string, len(folders)), make([]error, len(folders))
	var steps sync.WaitGroup
	for i, f := range folders {
		steps.Go(func() { applied[i], outcomes[i], errs[i] = step(f) })
	}
	steps.Wait()

	resumed := []string{}
	var text strings.Builder
	var absent error
	for i, f := range folders {
		switch err := errs[i]; {
		case errors.Is(err, errNoWord):
			absent, outcomes[i] = fmt.Errorf("%s %w", f.Name, err), err.Error()
		case err != nil:
			return fmt.Errorf("%s: %w", f.Name, err)
		case applied[i]:
			resumed = append(resumed, f.Name)
		}
		fmt.Fprintln(&text, f.Name, outcomes[i])
	}
	if absent != nil && len(resumed) == 0 { // otherwise it may be what the others go on without
		return fmt.Errorf("%w. Start the nodes, and run this once `keelstone status` says that they wait", absent)
	}
	return emit(cmd, map[string]any{"resumed": resumed}, text.String())
}

var errNoWord = errors.New("did not take your word")

func declareLastState(f *config.Folder) (bool, string, error) {
	const notWaiting = "is not waiting for your word"
	if !f.Self().Role.KeepsRounds() {
		return false, notWaiting, nil
	}
	if !pidfile.Held(f.Path(config.PIDFile)) {
		return false, "", fmt.Errorf("%w, as it is not running", errNoWord)
	}
	sudo.GiveLike(f.Path(config.DataDir), config.WritableDir(f.Dir)) // the node need not own a volume
	data := disk.OS(f.Path(config.DataDir))
	declared, err := rollback.DeclareLast(data)
	if err != nil || len(declared.Without) == 0 {
		return false, notWaiting, err
	}
	if err = awaitTaken(data); errors.Is(err, rollback.ErrNotAsking) { // it has gone on by itself, or the question was its last process's
		return false, notWaiting, rollback.Withdraw(data)
	}
	return true, fmt.Sprintf("takes round %d, of %s, as the network's last state, with roster %d, and goes on without %s",
		declared.Round, declared.Time.Format(time.RFC3339), declared.Roster, strings.Join(declared.Without, ", ")), err
}

// awaitTaken waits for a node to take the word. One that has been paused, or has just restarted, does not.
func awaitTaken(data disk.FS) error {
	const patience = 10 * time.Second // it looks ten times a second
	for giveUp := time.Now().Add(patience); time.Now().Before(giveUp); time.Sleep(20 * time.Millisecond) {
		if taken, err := rollback.Taken(data); taken || err != nil {
			return err
		}
	}
	return cmp.Or(rollback.Withdraw(data), fmt.Errorf("%w within %v", errNoWord, patience))
}

func allowRelease(f *config.Folder) (bool, string, error) {
	if f.Self().Role != roster.Certifier {
		return false, "is not a certifier", nil
	}
	return true, "may release a stranded lock at its next start: restart it", certifier.AllowRelease(disk.OS(f.Path(config.DataDir)))
}
