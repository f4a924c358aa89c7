package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/operator/switching"
	"keelstone.example/keelstone/internal/ops/upgrade"
	"keelstone.example/keelstone/proof"
)

func init() {
	register(groupOperate, func() *cobra.Command {
		return newGroupCommand("upgrade", "Change the program that the nodes run, without stopping",
			newStageCommand(), newUpgradeStatusCommand(), newSwitchCommand(), newFinishCommand(), newProbeCommand())
	})
}

func newStageCommand() *cobra.Command {
	var path string
	var hash proof.Hash
	cmd := &cobra.Command{
		Use:   "stage --program FILE --sha256 HASH FOLDER...",
		Short: "Let your own nodes run a new program, once the network switches to it",
		Long: `Checks that the file has the hash that you give, runs, and can open each node's data,
and copies it into the node's folder. The nodes go on as they are. A machine's folder
stands for all its nodes. Take the hash from the release's checksums, or your own build.

Staging is your consent: a node runs no program that you have not staged or installed.`,
		Example: `  keelstone upgrade stage --program ./keelstone --sha256 "$HASH" /var/lib/keelstone`,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			folders, err := loadNodeFolders(dirs)
			if err != nil {
				return err
			}
			folders, keyless := upgrade.Consenting(folders)
			file := cmd.InOrStdin()
			if path != "-" {
				opened, err := os.Open(path)
				if err != nil {
					return err
				}
				defer opened.Close()
				file = opened
			}
			program, err := upgrade.Stage(cmd.Context(), file, hash, folders)
			if err != nil {
				return err
			}
			var names []string
			for _, f := range folders {
				names = append(names, f.Name)
			}
			text := fmt.Sprintf("staged %v for %s\nsha256 %s", program, strings.Join(names, ", "), hash)
			for _, name := range keyless {
				text += fmt.Sprintf("\n%s is left out, as it has no key: if you bring it one, run this again", name)
			}
			return emit(cmd, map[string]any{"program": program, "sha256": hash, "nodes": names, "keyless": keyless}, text)
		},
	}
	cmd.Flags().StringVar(&path, "program", "", "the new keelstone `file`, or - for standard input")
	cmd.Flags().TextVar(&hash, "sha256", hash, "the SHA-256 `hash` that the file must have")
	cmd.Flags().Lookup("sha256").DefValue = ""
	require(cmd, "program", "sha256")
	return cmd
}

// loadNodeFolders loads nodes' folders, and those in machines' folders.
func loadNodeFolders(dirs []string) (folders []*config.Folder, err error) {
	for _, dir := range dirs {
		inside, _ := config.NodeDirs(dir)
		if len(inside) == 0 || config.Exists(filepath.Join(dir, config.ConfigFile)) { // a machine that has joined, for its later nodes
			inside = append(inside, dir)
		}
		for _, dir := range inside {
			f, err := config.Load(dir)
			if err != nil {
				return nil, err
			}
			if f.Self().Role == roster.Operator {
				return nil, fmt.Errorf("%s holds the network operator's keys, and is not a node", filepath.Clean(dir))
			}
			folders = append(folders, f)
		}
	}
	return folders, nil
}

// newProbeCommand is how one release asks another whether it can take over a folder.
func newProbeCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "probe FOLDER",
		Short:   "Say whether this program can run a node's folder",
		Example: `  keelstone upgrade probe net/certifier-0`,
		Hidden:  true,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			f, err := config.Load(args[0])
			if err == nil {
				err = upgrade.Probe(f)
			}
			if err != nil {
				return err
			}
			return emit(cmd, upgrade.Own(), fmt.Sprintf("%v can run %s", upgrade.Own(), f.Name))
		},
	}
}

func newUpgradeStatusCommand() *cobra.Command {
	var f operatorFlags
	cmd := &cobra.Command{
		Use:     "status --dir D",
		Short:   "Show what each node runs, and what it has staged",
		Example: `  keelstone upgrade status --dir net`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return f.run(cmd, func(ctx context.Context, o *operator.Operator) (any, string, error) {
				answers := switching.Ask(ctx, o)
				return map[string]any{"release": o.Roster.Release, "nodes": answers}, describePrograms(o.Roster, answers), ctx.Err()
			})
		},
	}
	f.add(cmd)
	return cmd
}

func describePrograms(nodes *roster.Roster, answers switching.Answers) string {
	var text strings.Builder
	if r := nodes.Release; r.Unfinished {
		fmt.Fprintf(&text, "the roster names %v, and the upgrade is not finished\n", r.Program)
	} else if !r.IsZero() {
		fmt.Fprintf(&text, "the roster names %v\n", r.Program)
	}
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tRUNS\tFORMAT\tSTAGED")
	for _, n := range nodes.Servers() {
		a := answers[n.Name]
		if a == nil {
			fmt.Fprintf(table, "%s\tno answer\t-\t-\n", n.Name)
			continue
		}
		var staged []string
		for _, p := range a.Staged {
			if staged = append(staged, p.Name); a.Crashed != "" && p == nodes.Release.Program {
				staged[len(staged)-1] += " (crashed: " + a.Crashed + ")"
			}
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\n", n.Name, a.Runs.Name, a.Format, cmp.Or(strings.Join(staged, ", "), "-"))
	}
	table.Flush()
	return strings.TrimSpace(text.String())
}

func newSwitchCommand() *cobra.Command {
	var how switching.Options
	cmd := newReleaseCommand(&how, switching.Switch, &cobra.Command{
		Use:   "switch --dir D",
		Short: "Have every node change to the staged program, at one round",
		Long: `All seven seats must have staged it, and most replicas of each shard. Rounds pause for
a second or two. The stored format stays as it is, so until "upgrade finish" you can go back.` + rerunHelp,
		Example: `  keelstone upgrade switch --dir net
  keelstone upgrade switch --dir net --back --without certifier-4`,
	})
	cmd.Flags().StringVar(&how.To, "to", "", "the program's `version`, if several are staged")
	cmd.Flags().BoolVar(&how.Back, "back", false, "return to the program from before the upgrade")
	cmd.MarkFlagsMutuallyExclusive("to", "back")
	return cmd
}

func newFinishCommand() *cobra.Command {
	return newReleaseCommand(new(switching.Options), switching.Finish, &cobra.Command{
		Use:   "finish --dir D",
		Short: "Keep the running program for good, and raise the stored format",
		Long: `After this there is no going back. If the program has a new stored format, rounds
pause once more, as at a switch.` + rerunHelp,
		Example: `  keelstone upgrade finish --dir net`,
	})
}

type releaseChange func(context.Context, *operator.Operator, switching.Options) (switching.Result, error)

func newReleaseCommand(how *switching.Options, change releaseChange, cmd *cobra.Command) *cobra.Command {
	var f operatorFlags
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return f.run(cmd, func(ctx context.Context, o *operator.Operator) (any, string, error) {
			r, err := change(ctx, o, *how)
			text := fmt.Sprintf("the network runs %v, on stored format %d", r.Program, r.Format)
			if len(r.Missing) > 0 {
				text += "\nthese switch by themselves once they run and have it staged: " + strings.Join(r.Missing, ", ")
			}
			if r.OnTrial() {
				text += "\nto keep it for good: keelstone upgrade finish --dir " + shellWord(f.dir)
			} else if r.Unfinished {
				text += "\nto try a staged program again: keelstone upgrade switch --dir " + shellWord(f.dir)
			}
			return r, text, err
		})
	}
	f.add(cmd)
	cmd.Flags().StringSliceVar(&how.Without, "without", nil, "`nodes` to go on without, of which at most two may be certifiers")
	return cmd
}
