package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/supervisor"
	"keelstone.example/keelstone/internal/ops/upgrade"
	"keelstone.example/keelstone/internal/sys/pidfile"
	"keelstone.example/keelstone/proof"
)

func init() { register(groupRun, newUpCommand) }

func newUpCommand() *cobra.Command {
	var f initFlags
	var settings config.Settings
	cmd := &cobra.Command{
		Use:   "up --dir D",
		Short: "Run every node of a local network, making it first if D is new",
		Long: `Runs init if D is new, then every node in D as its own process, until interrupted.
It prints a line starting with "ready" once spends are taken.

A node that dies is reported and left down. "keelstone node D/NAME" starts it
again, with the same memory cap and settings.`,
		Example: `  keelstone up --dir net
  keelstone up --dir big --leaves 200000000 --memory-cap 2GiB --certify-delay 1.5s`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := errors.Join(f.check(cmd), checkSettings(cmd, settings)); err != nil {
				return err
			}
			if settings.MemoryCap > 0 {
				if err := supervisor.CheckCap(settings.MemoryCap); err != nil {
					return err
				}
			}
			if err := initIfNew(cmd, &f); err != nil {
				return err
			}
			return supervise(cmd, f.Dir, overrides(cmd, settings))
		},
	}
	f.add(cmd)
	addSettings(cmd, &settings)
	return cmd
}

func initIfNew(cmd *cobra.Command, f *initFlags) error {
	if config.Exists(filepath.Join(f.Dir, config.NetworkFile)) {
		for _, name := range initOnlyFlags {
			if cmd.Flags().Changed(name) {
				warn(cmd, "%s already holds a network, so --%s changes nothing", f.Dir, name)
			}
		}
		return checkSameArchive(f)
	}
	if f.hostsFile != "" || f.keysFile != "" {
		return usagef("a network made with --hosts or --certifier-keys needs files copied before it can start: use `keelstone init`")
	}
	_, err := f.run(cmd)
	return err
}

// checkSameArchive refuses to start a network that would not archive where --archive says.
func checkSameArchive(f *initFlags) error {
	if f.Archive == "" {
		return nil
	}
	folder, err := operator.LoadAny(f.Dir)
	if err != nil || folder.Roster.Archive == f.Archive {
		return err
	}
	return usagef("%s already holds a network that does not archive there: start it without --archive, then run `keelstone archive set`", f.Dir)
}

// supervise runs the nodes in dir until the command is interrupted.
func supervise(cmd *cobra.Command, dir string, settings config.Settings) error {
	path := filepath.Join(dir, config.NetworkFile)
	network, err := proof.LoadNetwork(path)
	if err != nil {
		return err
	}
	warnOfClosedGateways(cmd, dir)
	// A script that closes our output once it has read "ready" must not end the network.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	nodes, err := startNodes(cmd, dir, settings)
	if err != nil {
		if errors.Is(err, context.Canceled) {
			return nil
		}
		return err
	}
	result := map[string]any{"ready": true, "network": path, "gateways": network.Gateways}
	err = emit(cmd, result, fmt.Sprintf("ready: %s, explorer at %s/ (Ctrl-C stops it)", path, network.Gateways[0]))
	if err == nil {
		<-cmd.Context().Done()
	}
	return errors.Join(err, nodes.Stop())
}

// warnOfClosedGateways names the gateways in dir that will be ready, but refuse every spend.
func warnOfClosedGateways(cmd *cobra.Command, dir string) {
	folders, _ := config.NodeDirs(dir) // starting the nodes reports any error
	for _, folder := range folders {
		n, _ := roster.ParseName(filepath.Base(folder))
		if n.Role == roster.Gateway && !config.Exists(filepath.Join(folder, config.TokensFile)) {
			warn(cmd, "%s has no %s, so it takes no spends; %s", filepath.Base(folder), config.TokensFile, access.HowToOpen)
		}
	}
}

// startNodes starts the nodes in dir, and returns once they take spends.
func startNodes(cmd *cobra.Command, dir string, settings config.Settings) (*supervisor.Supervisor, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	bar := newProgress(cmd)
	defer bar.clear()
	nodes, err := supervisor.Start(cmd.Context(), supervisor.Options{
		Dir: dir, Program: program, Settings: settings,
		Report: func(line string) {
			bar.clear()
			say(cmd, "%s", line)
		},
	})
	if err != nil {
		return nil, err
	}
	held, retry := newWaits(dir), rate.Sometimes{Interval: 2 * time.Second}
	err = nodes.WaitReady(cmd.Context(), func(names []string) {
		retry.Do(func() { placeStagedFolders(cmd, dir, bar) })
		for _, line := range held.news(cmd.Context(), names) {
			bar.clear()
			say(cmd, "%s", line)
		}
		if len(names) == 0 {
			names = []string{"nodes that are down"}
		}
		bar.show("starting; waiting for " + strings.Join(names, ", "))
	})
	if err != nil {
		return nil, errors.Join(err, nodes.Stop())
	}
	return nodes, nil
}

// placeStagedFolders does what a command had left to do when a full stop ended it. The network waits
// for every node that its roster lists, and a new one has no folder until then.
func placeStagedFolders(cmd *cobra.Command, dir string, bar *progress) {
	if !operator.AwaitsStagedFolder(dir) {
		return
	}
	o, err := operator.Open(dir)
	if errors.Is(err, pidfile.ErrHeld) {
		return // by a command that does the same
	}
	if err == nil {
		o.Say = func(line string) {
			bar.clear()
			say(cmd, "%s", line)
		}
		if err = upgrade.CheckCommand(o.Roster.Release, false); err == nil {
			_, err = o.Settle(cmd.Context())
		}
		err = errors.Join(err, o.Close())
	}
	if err != nil && !operator.Passing(err) && cmd.Context().Err() == nil {
		bar.clear()
		warn(cmd, "an interrupted change has yet to put a new node's folder in place: %v", err)
	}
}
