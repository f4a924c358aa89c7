package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/operator/changes"
)

func init() { register(groupOperate, newReplaceLostCommand) }

func newReplaceLostCommand() *cobra.Command {
	var (
		f         operatorFlags
		loss      changes.Loss
		hostsFile string
	)
	cmd := &cobra.Command{
		Use:   "replace --dir D (--site NAME | --machine HOST | --node NAME) [--hosts FILE]",
		Short: "Replace a lost machine or site, while the network runs",
		Long: `Gives every node of what is lost a successor on the machines in --hosts, or else on
the spares, and waits until they work. For a machine that has not joined, it writes
folders, and says what to copy where.

A certifier keeps its key, and votes once five other certifiers' operators have
approved its new address. Replicas, gateways and checkers get new keys. An old node
that comes back is refused, and stops.

It changes nothing unless five certifiers and most replicas of each shard are ready,
no node that it would replace is, and the new layout is as sturdy as the old.` + rerunHelp,
		Example: `  keelstone replace --dir net --machine db3.example.org --hosts spare.txt
  keelstone replace --dir net --site north --hosts new-site.txt`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			hosts, err := readHosts(hostsFile)
			if err != nil {
				return err
			}
			named := 0
			for _, names := range [][]string{loss.Sites, loss.Machines, loss.Nodes} {
				for i := range names {
					names[i], named = strings.TrimSpace(names[i]), named+1
				}
			}
			if named == 0 {
				return usagef("say what is lost, with --site, --machine or --node")
			}
			return f.run(cmd, func(ctx context.Context, o *operator.Operator) (any, string, error) {
				nodes, err := changes.ReplaceLost(ctx, o, loss, hosts)
				var replaced []map[string]string
				for _, n := range nodes {
					replaced = append(replaced, map[string]string{"name": n.Name, "address": n.Address, "folder": o.FolderOf(n)})
				}
				return map[string]any{"replaced": replaced},
					fmt.Sprintf("replaced %s: back up %s, and write Prometheus's targets again", english.Plural(len(nodes), "node", ""), o.Dir), err
			})
		},
	}
	f.addPlacing(cmd)
	cmd.Flags().StringSliceVar(&loss.Sites, "site", nil, "a lost site's `name`")
	cmd.Flags().StringSliceVar(&loss.Machines, "machine", nil, "a lost machine's `host` name; may be repeated")
	cmd.Flags().StringSliceVar(&loss.Nodes, "node", nil, "a lost node's `name`; may be repeated")
	cmd.Flags().Uint64Var(&loss.After, "after", 0, "the roster `version` of an interrupted replacement whose new nodes are lost too, as a repeat of it prints")
	cmd.Flags().StringVar(&hostsFile, "hosts", "", "a `file` of the machines that take over, as for init (default: the spares)")
	return cmd
}
