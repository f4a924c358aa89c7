package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/operator/changes"
)

func init() { machineCommands = append(machineCommands, newDrainCommand) }

func newDrainCommand() *cobra.Command {
	var (
		f         operatorFlags
		hostsFile string
		cancel    bool
	)
	cmd := &cobra.Command{
		Use:   "drain --dir D MACHINE [--hosts FILE | --cancel]",
		Short: "Move every replica off a machine, before it is taken away",
		Long: `Has a new replica succeed each one on the machine, and waits until all have. Each
serves until its successor holds all that it does, so no shard is ever short of a copy.
The successors go to spares, or to the machines in --hosts. MACHINE is the name of one
that has joined, or a host. One that has joined takes no more replicas until --cancel.

Nodes of other roles stay, and it says what moves them.` + rerunHelp,
		Example: `  keelstone machine drain --dir net db3.example.org`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			hosts, err := readHosts(hostsFile)
			if err != nil {
				return err
			}
			name := args[0]
			return f.run(cmd, func(ctx context.Context, o *operator.Operator) (any, string, error) {
				if cancel {
					return map[string]any{"machine": name, "cancelled": true}, name + " keeps the replicas that it has", changes.CancelDrain(ctx, o, name)
				}
				drained, err := changes.Drain(ctx, o, name, hosts)
				result, text := describeDrain(o, name, drained)
				return result, text, err
			})
		},
	}
	f.addPlacing(cmd)
	cmd.Flags().StringVar(&hostsFile, "hosts", "", "a `file` of the machines for the successors, as for init (default: the spares)")
	cmd.Flags().BoolVar(&cancel, "cancel", false, "let the replicas that have not moved stay")
	cmd.MarkFlagsMutuallyExclusive("hosts", "cancel")
	return cmd
}

func describeDrain(o *operator.Operator, machine string, d changes.Drained) (any, string) {
	moved, left := []map[string]string{}, []string{}
	for _, n := range d.Moved {
		moved = append(moved, map[string]string{"name": n.Name, "address": n.Address, "folder": o.FolderOf(n)})
	}
	lines := []string{fmt.Sprintf("%s has no replica: moved %s", machine, english.Plural(len(moved), "replica", ""))}
	for _, n := range d.Left {
		how := "stop it, and then `keelstone replace --node " + n.Name + "`"
		if n.Role == roster.Gateway || n.Role == roster.Checker {
			how = fmt.Sprintf("`keelstone %v add` another, and then `keelstone %[1]v remove --node %s`", n.Role, n.Name)
		}
		left, lines = append(left, n.Name), append(lines, fmt.Sprintf("it still runs %s: %s", n.Name, how))
	}
	return map[string]any{"machine": machine, "moved": moved, "left": left}, strings.Join(lines, "\n")
}
