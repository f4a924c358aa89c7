package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/operator/changes"
)

func init() {
	register(groupOperate, func() *cobra.Command {
		return newGroupCommand("roster", "Show, set or publish the signed list of nodes", newShowRosterCommand(), newSetRosterCommand(), newPublishCommand())
	})
}

// shownRoster has, in the operator's folder, the certifiers that wait for approval in place of their predecessors.
type shownRoster struct {
	*roster.Roster
	Awaited []string `json:"awaiting_approval,omitzero"`
}

func newShowRosterCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:     "show --dir D",
		Short:   "List the nodes, with their addresses and keys",
		Example: `  keelstone roster show --dir net`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			f, err := operator.LoadAny(dir)
			if err != nil {
				return err
			}
			result := shownRoster{Roster: operator.Wanted(f)}
			var text strings.Builder
			table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
			fmt.Fprintf(table, "roster version %d\nNAME\tADDRESS\tADMIN\tKEY", f.Roster.Version)
			if len(f.Roster.Sites()) > 0 {
				fmt.Fprint(table, "\tSITE")
			}
			for _, n := range result.Servers() {
				if !f.Roster.ListsInstance(n.Name, n.Key, n.Instance) {
					result.Awaited = append(result.Awaited, n.Name)
				}
				fmt.Fprintf(table, "\n%s\t%s\t%s\t%x", n.Name, n.Address, n.Admin, []byte(n.Key))
				if n.Site != "" {
					fmt.Fprint(table, "\t", n.Site)
				}
			}
			fmt.Fprintln(table)
			table.Flush()
			if len(result.Awaited) > 0 {
				fmt.Fprintf(&text, "not in force until five other certifiers approve, as far as this folder knows: %s\n", strings.Join(result.Awaited, ", "))
			}
			text.WriteString(describeDesired(result.Roster))
			return emit(cmd, result, text.String())
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the `folder` that init wrote, or any node's")
	require(cmd, "dir")
	return cmd
}

// describeDesired has a line for each thing that the operator has asked for, and the nodes do not show yet.
func describeDesired(r *roster.Roster) (text string) {
	for _, g := range r.Desired.Growth {
		text += fmt.Sprintf("shard %d is to have %d replicas\n", g.Shard, g.Replicas)
	}
	for _, d := range r.Desired.Departures {
		text += fmt.Sprintf("%s is to move to %s\n", d.Name, cmp.Or(d.To, "a spare"))
	}
	for _, machine := range r.Desired.Draining {
		text += machine + " is to have no replica\n"
	}
	if len(r.Machines) > 0 {
		text += fmt.Sprintf("a spare takes the place of a replica that is silent for %v\n", r.RepairAfter())
	}
	return text
}

func newSetRosterCommand() *cobra.Command {
	var f operatorFlags
	var after time.Duration
	cmd := &cobra.Command{
		Use:   "set --dir D --repair-after DURATION",
		Short: "Say how long a replica may be silent before a spare takes its place",
		Long: `Choose longer than a machine takes to restart, since a repair copies the whole shard.
To have no repairs during long work on a site, set it to longer than that.` + rerunHelp,
		Example: `  keelstone roster set --dir net --repair-after 30m`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if after < roster.LeastRepairAfter {
				return usagef("--repair-after must be %v or more", roster.LeastRepairAfter)
			}
			return f.run(cmd, func(ctx context.Context, o *operator.Operator) (any, string, error) {
				err := changes.SetRepairAfter(ctx, o, after)
				return map[string]any{"version": o.Roster.Version, "repair_after": after.String()}, fmt.Sprintf("a replica is repaired after %v of silence", after), err
			})
		},
	}
	f.add(cmd)
	repairAfterFlag(cmd, &after)
	require(cmd, "repair-after")
	return cmd
}

func newPublishCommand() *cobra.Command {
	var f operatorFlags
	cmd := &cobra.Command{
		Use:   "publish --dir D",
		Short: "Send the newest roster to every node",
		Long: `Sends the newest signed roster to every node, and says which did not take it. The
commands that change the roster do this themselves, and nodes pass it on, so this
is for checking. It also writes the folders that an interrupted command left unwritten,
and withdraws a request that the certifiers have not decided. After that, the same move
or gateway add is a new one.`,
		Example: `  keelstone roster publish --dir net`,
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.run(cmd, publish) },
	}
	f.add(cmd)
	return cmd
}

func publish(ctx context.Context, o *operator.Operator) (any, string, error) {
	survey, err := o.Publish(ctx)
	if err != nil {
		return nil, "", err
	}
	missing := survey.Missing(o.Roster)
	text := fmt.Sprintf("%d nodes use roster version %d", len(survey.Current), o.Roster.Version)
	if len(missing) > 0 {
		text += "; not reached: " + strings.Join(missing, ", ")
	}
	return map[string]any{"version": o.Roster.Version, "missing": missing}, text, nil
}
