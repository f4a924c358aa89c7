package cli

import (
	"context"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
)

func init() {
	register(groupOperate, func() *cobra.Command {
		return newGroupCommand("roster", "Show or publish the signed list of nodes", newShowRosterCommand(), newPublishCommand())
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
			return emit(cmd, result, text.String())
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the `folder` that init wrote, or any node's")
	require(cmd, "dir")
	return cmd
}

func newPublishCommand() *cobra.Command {
	var f operatorFlags
	cmd := &cobra.Command{
		Use:   "publish --dir D",
		Short: "Send the newest roster to every node",
		Long: `Sends the newest signed roster to every node, and says which did not take it. The
commands that change the roster do this themselves, and nodes pass it on, so this
is for checking, and for finishing a change that was interrupted. After that, the
same move or gateway add is a new one.`,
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
