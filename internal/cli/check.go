package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/backup"
	"keelstone.example/keelstone/internal/ops/inspect"
	"keelstone.example/keelstone/internal/sys/pidfile"
)

// exitCannotTell is for a folder that could not all be read, or compared with certified roots.
const exitCannotTell exitCode = 9

func init() { register(groupKeep, newCheckCommand) }

func newCheckCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "check D/NAME|BACKUP",
		Short: "Check a stopped node's folder, or a backup, and change nothing",
		Long: `Verifies every checksum and certificate in the folder, rebuilds each subtree and
compares it with its certified root, and names what is damaged. It exits with 1 if
anything is, and with 9 if it cannot tell, because some file cannot be opened or
read, or the roots to compare with are not stored. It needs no network, and no
permission to write.

Given a backup, or - for standard input, it verifies its checksums. The contents
are verified when a backup is taken, and again when it is restored.`,
		Example: `  keelstone check net/aggregator-0-1
  keelstone check shard-0.backup`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			name := filepath.Clean(args[0])
			if info, err := os.Stat(name); err != nil || !info.IsDir() {
				return checkBackup(cmd, name)
			}
			if filepath.Base(name) == config.DataDir && !config.Exists(filepath.Join(name, config.ConfigFile)) {
				name = filepath.Dir(name)
			}
			return checkFolder(cmd, name)
		},
	}
}

func checkBackup(cmd *cobra.Command, name string) error {
	var m backup.Manifest
	if err := readBackup(cmd, name, newProgress(cmd), func(in io.Reader) (err error) {
		m, err = backup.Verify(in)
		return err
	}); err != nil {
		return fmt.Errorf("check %s: %w", name, err)
	}
	return emit(cmd, struct {
		Intact bool `json:"intact"`
		backup.Manifest
	}{true, m}, "intact: "+describeBackup(m))
}

func checkFolder(cmd *cobra.Command, dir string) error {
	f, err := loadNode(dir)
	if err != nil {
		return err
	}
	running := fmt.Errorf("%s is running, so its files are changing: stop it first, or use `keelstone backup`, which verifies a running node", f.Name)
	if pidfile.Held(f.Path(config.PIDFile)) {
		return running
	}
	bar := newProgress(cmd)
	r, err := inspect.Everything(cmd.Context(), f, bar.step)
	bar.clear()
	if pidfile.Held(f.Path(config.PIDFile)) {
		return running
	}
	if err != nil && (len(r.Unreadable) == 0 || cmd.Context().Err() != nil) {
		return errors.Join(err, r.Err())
	}
	verdict, text := r.Verdict(), describeCheck(f, r)
	exit := map[inspect.Verdict]error{inspect.CannotTell: exitCannotTell, inspect.Damaged: exitCode(exitError)}[verdict]
	if err != nil {
		text = describeUnreadable(f, err)
	}
	err = emit(cmd, map[string]any{
		"verdict": verdict, "intact": exit == nil, "node": f.Name, "round": r.Latest.Round, "root": r.Latest.Root, "tree_round": r.TreeRound,
		"subtrees": r.Subtrees, "uncompared": r.Uncompared, "leaves": r.Leaves, "log_entries": r.LogEntries, "needs_peer": r.NeedsPeer, "fingerprint": f.Fingerprint(),
		"damage": append([]inspect.Damage{}, r.Damage...), "unlisted": r.Unlisted, "unreadable": append([]inspect.Damage{}, r.Unreadable...),
	}, text)
	return cmp.Or(err, exit)
}

func describeUnreadable(f *config.Folder, err error) string {
	return fmt.Sprintf("cannot tell whether %s is intact, since not all of it can be read:\n  %s\n", f.Name, strings.ReplaceAll(err.Error(), "\n", "\n  ")) +
		"It may be sound, so keep it. Check who owns the files and whether the disk works, and try again."
}

func describeCheck(f *config.Folder, r *inspect.Result) string {
	var text strings.Builder
	fmt.Fprintf(&text, "network fingerprint %s\n", f.Fingerprint())
	role := f.Self().Role
	if role == roster.Aggregator || role == roster.Certifier {
		fmt.Fprintf(&text, "newest certified round %d, root %s\n", r.Latest.Round, r.Latest.Root)
	}
	if r.Uncompared > 0 {
		fmt.Fprintf(&text, "%d subtrees with %d leaves were read, from round %d on; any later spends are in the log, which has %d entries\n", r.Subtrees, r.Leaves, r.TreeRound, r.LogEntries)
		fmt.Fprintf(&text, "%d of them could not be compared with a certified root, as the history lacks their round's subtree roots\n", r.Uncompared)
	} else if role == roster.Aggregator {
		fmt.Fprintf(&text, "%d subtrees with %d leaves match their certified roots, from round %d on; any later spends are in the log, which has %d entries\n", r.Subtrees, r.Leaves, r.TreeRound, r.LogEntries)
	}
	if r.NeedsPeer {
		fmt.Fprintf(&text, "its leaves and log do not reach round %d, so it is no whole copy of its shard\n", r.Latest.Round)
	}
	if r.Err() == nil && r.Uncompared > 0 {
		return text.String() + "cannot tell whether " + f.Name + " is intact: no damage was found, but its newest leaves were checked only by their checksums.\n" +
			"Keep it. Let it run until it has stored a new spend's round, and check it again."
	}
	if r.Err() == nil {
		return text.String() + f.Name + " is intact"
	}
	fmt.Fprintf(&text, "%s is DAMAGED:\n  %s\n", f.Name, strings.ReplaceAll(r.Err().Error(), "\n", "\n  "))
	if r.OnlyKeptIsDamaged() {
		return text.String() + "Keep data/, and start the node. It mends these files as far as it can, and other seats have what they held."
	}
	if role == roster.Aggregator && len(f.Roster.Replicas(f.Self().Shard)) == 1 {
		return text.String() + "Its shard has no other replica, so keep data/. If the node does not become ready, use `keelstone recover`."
	}
	return text.String() + "While its peers are healthy, move data/ aside or restore a backup with --replace, and start\n" +
		"the node: it takes the rest from them. Files outside data/ must come from your own copies."
}
