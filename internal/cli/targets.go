package cli

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/targets"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/sys/sudo"
)

func init() { register(groupKeep, newTargetsCommand) }

func newTargetsCommand() *cobra.Command {
	var dir, out, host string
	cmd := &cobra.Command{
		Use:   "targets --dir D",
		Short: "List the nodes for Prometheus to scrape",
		Long: `Prints each node's admin address, with the labels that the dashboard and alert rules
use, as a file for Prometheus's file_sd_configs. Every admin port serves the same list at
/targets, for http_sd_configs, which follows the roster by itself.

Admin ports listen on loopback, unless "init --admin-on" or a node's config.json says
otherwise. For an agent on each machine, use --host.`,
		Example: `  keelstone targets --dir net --out /etc/prometheus/keelstone-targets.json`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			f, err := operator.LoadAny(dir)
			if err != nil {
				return err
			}
			groups := targets.List(f.Network.ID, operator.Wanted(f), host)
			if len(groups) == 0 {
				return usagef("no node runs on %s; `keelstone roster show` lists the machines", host)
			}
			file, _ := json.MarshalIndent(groups, "", "  ") // plain data
			text := string(file)
			if out != "" {
				proofOut(out).reserveStdout(cmd)
				if err := saveTargets(out, append(file, '\n')); err != nil {
					return err
				}
				text = fmt.Sprintf("wrote %d targets to %s", len(groups), out)
			}
			return emit(cmd, map[string]any{"targets": groups}, text)
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the `folder` that init wrote, or any node's")
	cmd.Flags().StringVar(&out, "out", "", "replace this `file` at one stroke, instead of printing")
	cmd.Flags().StringVar(&host, "host", "", "list only this `machine`'s nodes, at their loopback addresses")
	require(cmd, "dir")
	return cmd
}

// saveTargets replaces only a list of targets. Root runs this, so it writes through no link, unless to its own output.
func saveTargets(path string, list []byte) error {
	if stream := proofOut(path).ownStream(); stream != nil {
		return writeSynced(stream, list)
	}
	if info, err := os.Stat(path); err == nil && !proofOut(path).replaces(info) {
		return fmt.Errorf("%s is not a file that can be replaced: choose another, or print the list without --out", path)
	}
	if old, err := os.ReadFile(path); err == nil && len(old) > 0 && json.Unmarshal(old, new([]targets.Group)) != nil {
		return fmt.Errorf("%s is not a list of targets, so it is left alone: choose another file", path)
	}
	sudo.Exempt(path)
	return config.WriteFile(path, list, 0o644)
}
