package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/backup"
	"keelstone.example/keelstone/internal/sys/sudo"
)

func init() { register(groupKeep, newBackupCommand) }

// pipe stands for standard input or output, in place of a file.
const pipe = "-"

func newBackupCommand() *cobra.Command {
	var out string
	var o backup.Options
	rate := config.Size(64 << 20)
	cmd := &cobra.Command{
		Use:   "backup D/NAME --out FILE",
		Short: "Write a node's folder to one file, even while it runs",
		Long: `Run this on the node's machine, as the node's user. A running aggregator gives its
certified rounds and its leaves, which are verified as they are copied. A stopped
node is checked, and copied whole. Private keys are left out unless you ask.

A backup holds nothing that came after it. A restored node gets that from its peers.`,
		Example: `  keelstone backup net/aggregator-0-1 --out shard-0.backup
  keelstone backup net/operator --with-keys --out operator.backup`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if out == pipe && (wantsJSON(cmd) || term.IsTerminal(int(os.Stdout.Fd()))) {
				return usagef("--out - needs standard output to itself: pipe it somewhere, and leave out --json")
			}
			f, err := loadNode(args[0])
			if err != nil {
				return err
			}
			o.Rate = int64(rate)
			return takeBackup(cmd, f, out, o)
		},
	}
	cmd.Flags().StringVar(&out, "out", "", "the `file` to make, or - for standard output")
	cmd.Flags().BoolVar(&o.Keys, "with-keys", false, "include the folder's private keys, unencrypted")
	textFlag(cmd, &rate, "rate", "take at most this `size` a second from a running node; 0 for no limit")
	require(cmd, "out")
	return cmd
}

func takeBackup(cmd *cobra.Command, f *config.Folder, out string, o backup.Options) (err error) {
	bar := newProgress(cmd)
	o.Progress = bar.step
	var taken backup.Taken
	write := func(w io.Writer) (err error) {
		taken, err = backup.Take(cmd.Context(), f, w, o)
		return err
	}
	if out == pipe {
		err = write(cmd.OutOrStdout())
		cmd.SetOut(cmd.ErrOrStderr())
	} else {
		sudo.Exempt(out)
		o.Beside = filepath.Dir(out)
		err = backup.CreateFile(out, write)
	}
	bar.clear()
	if err != nil {
		return err
	}
	if err := backup.Stamp(f, taken); err != nil {
		warn(cmd, "the backup is good, but the node's metrics will not show it: %v", err)
	}
	if f.Self().Role == roster.Operator && !o.Keys {
		warn(cmd, "the operator's keys cannot be replaced, and this backup lacks them: see --with-keys")
	}
	return emit(cmd, taken, fmt.Sprintf("wrote %s: %s", humanize.IBytes(uint64(taken.Bytes)), describeBackup(taken.Manifest)))
}

func describeBackup(m backup.Manifest) string {
	state, keys, round := "stopped", "without keys", ""
	if m.Running {
		state = "running"
	}
	if m.Keys {
		keys = "with its private keys"
	}
	if m.Round > 0 {
		round = fmt.Sprint(" at round ", m.Round)
	}
	return fmt.Sprintf("%s%s, taken %s while %s, %s", m.Node, round, m.Taken.Format("2006-01-02 15:04 MST"), state, keys)
}

// loadNode loads one node's folder, and explains if it was given a folder of them.
func loadNode(dir string) (*config.Folder, error) {
	if nodes, _ := config.NodeDirs(dir); len(nodes) > 0 {
		return nil, usagef("%s holds many nodes: name one, such as %s", dir, nodes[0])
	}
	if config.IsMachine(dir) {
		return nil, usagef("%s is a machine's folder, and has no node yet: a machine that is lost simply joins again", dir)
	}
	return config.Load(dir)
}
