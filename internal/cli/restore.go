package cli

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/backup"
	"keelstone.example/keelstone/internal/sys/sudo"
)

func init() { register(groupKeep, newRestoreCommand) }

func newRestoreCommand() *cobra.Command {
	var from string
	var replace bool
	cmd := &cobra.Command{
		Use:   "restore D/NAME --from FILE",
		Short: "Bring a backup back, into a stopped node's folder or a new one",
		Long: `Unpacks the backup and checks all of it, and only then puts it in place. A folder that
exists keeps its own settings, roster and keys. A running aggregator's backup also
fits the other replicas of its shard.

A restored node catches up before it votes or answers. A certifier needs five peers
on intact data for that. If three or more certifiers were restored, see
"keelstone resume". Never run two copies of one node.`,
		Example: `  keelstone restore net/aggregator-0-1 --from shard-0.backup --replace
  keelstone node net/aggregator-0-1`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			bar := newProgress(cmd)
			var restored backup.Restored
			err := readBackup(cmd, from, bar, func(in io.Reader) (err error) {
				restored, err = backup.Restore(cmd.Context(), in, args[0], replace, bar.step)
				return err
			})
			if err != nil {
				return fmt.Errorf("cannot restore from %s: %w", from, err)
			}
			return emit(cmd, restored, describeRestore(restored, args[0]))
		},
	}
	cmd.Flags().StringVar(&from, "from", "", "the backup `file`, or - for standard input")
	cmd.Flags().BoolVar(&replace, "replace", false, "set aside the data that the folder already has")
	require(cmd, "from")
	return cmd
}

func describeRestore(r backup.Restored, dir string) string {
	lines := []string{"restored " + dir + " from the backup of " + describeBackup(r.Manifest)}
	if r.SetAside != "" {
		lines = append(lines, "the old data is in "+r.SetAside+"; delete it once the node is ready")
	}
	if len(r.MissingKeys) > 0 {
		lines = append(lines, "copy in "+strings.Join(r.MissingKeys, " and ")+", which the folder still lacks")
	}
	for _, d := range r.ToMend {
		lines = append(lines, "mend "+d.File+", which this release cannot read: "+d.Problem)
	}
	switch of, _ := roster.ParseName(r.Node); of.Role {
	case roster.Operator:
		return strings.Join(lines, "\n")
	case roster.Gateway:
		lines = append(lines, "if the folder has no tokens.json, copy in the current one; a joined machine fetches it by itself")
	case roster.Certifier:
		lines = append(lines, "it votes only once five certifiers on intact data have told it what it missed; if fewer are left, see docs/tasks/lost-certifiers.md")
	case roster.Aggregator:
		lines = append(lines, "it answers only once it has caught up from its shard; if most of the shard's replicas are lost, see docs/tasks/recover-a-shard.md")
	}
	start := "start it with: keelstone node " + dir
	if machine := filepath.Dir(filepath.Clean(dir)); config.IsMachine(machine) {
		start = fmt.Sprintf("its machine's service starts it; if you stopped it, run: keelstone machine start %s --dir %s", filepath.Base(dir), shellWord(machine))
	}
	return strings.Join(append(lines, start), "\n")
}

// readBackup gives read the named file, or standard input, and shows its progress.
func readBackup(cmd *cobra.Command, name string, bar *progress, read func(io.Reader) error) error {
	defer bar.clear()
	in := &watchedReader{cmd: cmd, in: cmd.InOrStdin(), bar: bar}
	if name != pipe {
		file, err := sudo.Open(name)
		if err != nil {
			return err
		}
		defer file.Close()
		in.in = file
	}
	return read(in)
}

type watchedReader struct {
	cmd  *cobra.Command
	in   io.Reader
	bar  *progress
	read uint64
}

func (w *watchedReader) Read(p []byte) (int, error) {
	if err := w.cmd.Context().Err(); err != nil {
		return 0, err
	}
	n, err := w.in.Read(p)
	w.read += uint64(n)
	w.bar.show("read " + humanize.IBytes(w.read))
	return n, err
}
