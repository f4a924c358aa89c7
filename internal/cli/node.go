package cli

import (
	"context"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/node"
	"keelstone.example/keelstone/internal/ops/supervisor"
	"keelstone.example/keelstone/internal/ops/upgrade/keeper"
)

const lastWordsPatience = 3 * time.Second

func init() { register(groupRun, newNodeCommand) }

func newNodeCommand() *cobra.Command {
	var o node.Options
	var supervised bool
	cmd := &cobra.Command{
		Use:   "node D/NAME",
		Short: "Run one node, or a machine's service",
		Long: `Runs the node whose folder this is, until interrupted. A leader yields before
it stops. Flags override the settings of the last "keelstone up", which override
those in the folder's config.json.

Given the folder of a machine that has joined, it is that machine's service: it runs
whatever nodes the roster puts there, and starts each again when it ends. Given a
machine's folder that was copied from "init --hosts", it runs the nodes in it, as up does.`,
		Example: `  keelstone node net/aggregator-0-1
  keelstone node /var/lib/keelstone`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := checkSettings(cmd, o.Settings); err != nil {
				return err
			}
			o.Settings = overrides(cmd, o.Settings)
			// A node outlives its terminal, and whoever was reading its output. It
			// follows its certificate and tokens unasked, so SIGHUP has nothing to reload.
			signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP, syscall.SIGPIPE)
			if keeper.Due() {
				code, err := keeper.Run(cmd.Context())
				if err != nil {
					return err
				}
				return exitCode(code)
			}
			if dirs, _ := config.NodeDirs(args[0]); len(dirs) > 0 && !config.IsMachine(args[0]) {
				return supervise(cmd, args[0], o.Settings)
			}
			ctx, stop := context.WithCancel(cmd.Context())
			defer stop()
			if supervised {
				go func() {
					_, _ = io.Copy(io.Discard, cmd.InOrStdin()) // any end of it means stop
					stop()
				}()
			} else {
				o.Console = cmd.ErrOrStderr()
			}
			// Its last words must not keep it from exiting, or no supervisor would start it again.
			cmd.Root().SetOut(node.Impatient(cmd.OutOrStdout(), lastWordsPatience))
			cmd.Root().SetErr(node.Impatient(cmd.ErrOrStderr(), lastWordsPatience))
			if err := runNodeOrMachine(ctx, args[0], o); err != nil {
				return err
			}
			return emit(cmd, map[string]bool{"stopped": true}, "stopped")
		},
	}
	addSettings(cmd, &o.Settings)
	cmd.Flags().BoolVar(&supervised, supervisor.SupervisedFlag, false, "")
	cmd.Flag(supervisor.SupervisedFlag).Hidden = true
	return cmd
}

func runNodeOrMachine(ctx context.Context, dir string, o node.Options) error {
	if !config.IsMachine(dir) {
		return node.Run(ctx, dir, o)
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	return node.RunMachine(ctx, dir, program, o)
}
