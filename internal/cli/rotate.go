package cli

import (
	"context"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/operator/rotation"
)

func init() {
	register(groupOperate, func() *cobra.Command {
		return newGroupCommand("operator", "Replace the operator's keys", newRotateCommand())
	})
}

func newRotateCommand() *cobra.Command {
	var f operatorFlags
	var how rotation.Options
	var keyFile string
	cmd := &cobra.Command{
		Use:   "rotate --dir D",
		Short: "Replace the operator's keys, and undo what a thief did with them",
		Long: `Makes a new roster key and a new TLS authority, while the network runs. A certifier agrees
to the new key only if the file operator.json in its folder names it, so a thief of the
old keys cannot do the same. On many machines, copy that file to each certifier while
this waits. The other nodes follow the certifiers.

Nodes that another copy of the keys moved or removed get their names back if their folders
are here, and on many machines if --bring-back names them. Those that it added
are shut out or replaced by yours. A machine that it removed stays so, unless --bring-back
names it or one of its nodes. Clients that use the "ca" in network.json need the new file.` + rerunHelp,
		Example: `  keelstone operator rotate --dir net`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			for _, name := range how.Keep {
				if !namesNodeOrMachine(name) && name != rotation.KeepArchive {
					return usagef("--keep takes a node's name or %q, not %q", rotation.KeepArchive, name)
				}
			}
			for _, name := range how.BringBack {
				if !namesNodeOrMachine(name) || slices.Contains(how.Keep, name) {
					return usagef("--bring-back takes the name of a node, or machine-NAME, that --keep does not name, not %q", name)
				}
			}
			if how.UndoArchive && slices.Contains(how.Keep, rotation.KeepArchive) {
				return usagef("give --keep archive or --undo-archive, not both")
			}
			if keyFile != "" {
				var err error
				if how.Key, err = config.ReadSigner(keyFile); err != nil {
					return err
				}
			}
			return f.run(cmd, func(ctx context.Context, o *operator.Operator) (any, string, error) {
				missing, err := rotation.Rotate(ctx, o, how)
				if len(missing) > 0 && o.Spread() {
					warn(cmd, "not reached, and to learn of the new key from the certifiers: %s", strings.Join(missing, ", "))
				}
				return map[string]any{"public_key": o.OperatorKey, "version": o.Roster.Version, "missing": missing},
					"the operator's keys are replaced: back up " + o.Dir + " again", err
			})
		},
	}
	f.add(cmd)
	cmd.Flags().StringVar(&keyFile, "key", "", "take the new roster key from this `file`, which may link to an agent (default: make one)")
	cmd.Flags().StringSliceVar(&how.Keep, "keep", nil, "keep another copy's change to these `names` of nodes, or to \"archive\", because it was yours")
	cmd.Flags().StringSliceVar(&how.BringBack, "bring-back", nil, "on many machines, give these `names` back to their old nodes, or list machine-NAME again, because it was not you who retired them")
	cmd.Flags().BoolVar(&how.UndoArchive, "undo-archive", false, "undo another copy's change to the archive's place, because it was not yours")
	cmd.Flags().BoolVar(&how.Force, "force", false, "shut out a stranger's replicas that stay silent or refuse to be copied, do without nodes that keep the old key, and leave shut out those that no other flag names")
	cmd.Flags().UintSliceVar(&how.Abandon, "abandon", nil, "shut out all of a stranger's replicas of these `shards` at once, even if they hold the only copy")
	return cmd
}

func namesNodeOrMachine(name string) bool {
	_, isNode := roster.ParseName(name)
	return isNode || strings.HasPrefix(name, roster.MachineService.String()+"-")
}
