package main

import (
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

func init() { register(groupKeep, newCheckCommand) }

func newCheckCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "check D/NAME|BACKUP",
		Short: "Check a stopped node's folder, or a backup, and change nothing",
		Long: `Verifies every checksum and certificate in the folder, rebuilds each subtree and
compares it with its certified root, and names what is damaged. It exits with 1 if
anything is. It needs no network, and no permission to write.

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
	r, err := inspect.Folder(cmd.Context(), f, bar.step)
	bar.clear()
	if pidfile.Held(f.Path(config.PIDFile)) {
		return running
	} else if err != nil {
		return errors.Join(err, r.Err())
	}
	err = emit(cmd, map[string]any{
		"intact": r.Err() == nil, "node": f.Name, "round": r.Latest.Round, "root": r.Latest.Root, "tree_round": r.TreeRound,
		"subtrees": r.Subtrees, "leaves": r.Leaves, "log_entries": r.LogEntries, "fingerprint": f.Fingerprint(),
		"damage": append([]inspect.Damage{}, r.Damage...), "unlisted": r.Unlisted,
	}, describeCheck(f, r))
	if err == nil && r.Err() != nil {
		return exitCode(exitError)
	}
	return err
}

func describeCheck(f *config.Folder, r *inspect.Result) string {
	var text strings.Builder
	fmt.Fprintf(&text, "network fingerprint %s\n", f.Fingerprint())
	role := f.Self().Role
	if role == roster.Aggregator || role == roster.Certifier {
		fmt.Fprintf(&text, "newest certified round %d, root %s\n", r.Latest.Round, r.Latest.Root)
	}
	if role == roster.Aggregator {
		fmt.Fprintf(&text, "%d subtrees with %d leaves match their certified roots, from round %d on; the log has %d entries\n", r.Subtrees, r.Leaves, r.TreeRound, r.LogEntries)
	}
	if r.Err() == nil {
		return text.String() + f.Name + " is intact"
	}
	fmt.Fprintf(&text, "%s is DAMAGED:\n  %s\n", f.Name, strings.ReplaceAll(r.Err().Error(), "\n", "\n  "))
	return text.String() + "While its peers are healthy, move data/ aside or restore a backup with --replace, and start\n" +
		"the node: it takes the rest from them. Files outside data/ must come from your own copies."
}
