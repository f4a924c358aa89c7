package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/machine"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/operator/changes"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/sys/pidfile"
)

// machineCommands are those under `keelstone machine`. Other files may add to them, from init.
var machineCommands = []func() *cobra.Command{
	newAddMachineCommand, newListMachinesCommand, newRemoveMachineCommand, newStopNodeCommand, newStartNodeCommand,
}

func init() {
	register(groupOperate, func() *cobra.Command {
		var all []*cobra.Command
		for _, build := range machineCommands {
			all = append(all, build())
		}
		return newGroupCommand("machine", "Add, list or remove the machines that have joined", all...)
	})
}

func newAddMachineCommand() *cobra.Command {
	var f operatorFlags
	var file string
	cmd := &cobra.Command{
		Use:   "add --dir D (LINE | --hosts FILE)",
		Short: "Let a machine join, by the line that it printed",
		Long: `Signs a machine into the roster. It is then a spare: it takes the place of a replica
that falls silent, and other commands can name it. Nodes whose folders it already
holds become its service's. Get the line from the machine's own operator, by a way
that nobody else can change, since whoever holds its key can be given replicas.

It also writes D/invitation.json, for a machine that does not know its network yet.` + rerunHelp,
		Example: `  keelstone machine add --dir net "db4.internal site=west join=..."
  keelstone machine add --dir net --hosts new-machines.txt`,
		Args: cobra.ArbitraryArgs,
		RunE: func(cmd *cobra.Command, args []string) error {
			if (len(args) == 0) == (file == "") {
				return usagef("give either the line that `keelstone join` printed, or --hosts")
			}
			hosts, err := readHosts(file)
			if file == "" {
				if hosts, err = setup.ParseHosts(strings.Join(args, " ")); err != nil {
					return usageError{err}
				}
			}
			if err != nil {
				return err
			}
			return f.run(cmd, func(ctx context.Context, o *operator.Operator) (any, string, error) {
				if err := changes.AddMachines(ctx, o, hosts); err != nil {
					return nil, "", err
				}
				var names, lines []string
				for _, h := range hosts {
					m, _ := o.Roster.Machine(h.Line.Machine.Name)
					names, lines = append(names, m.Name), append(lines, fmt.Sprintf("%s has joined, with ports %v", m.Name, m.Ports))
					if _, err := o.AskMachine(ctx, m); err != nil {
						lines = append(lines, fmt.Sprintf("its service does not answer yet: give it %s, and start it", o.InvitationPath()))
					}
				}
				return map[string]any{"machines": names, "invitation": o.InvitationPath()}, strings.Join(lines, "\n"), nil
			})
		},
	}
	f.add(cmd)
	cmd.Flags().StringVar(&file, "hosts", "", "take the lines of several machines from this `file`")
	return cmd
}

func newRemoveMachineCommand() *cobra.Command {
	var f operatorFlags
	cmd := &cobra.Command{
		Use:     "remove --dir D MACHINE",
		Short:   "Shut out a machine that runs no node",
		Long:    `Takes the machine out of the roster, so that its key opens nothing more.` + rerunHelp,
		Example: `  keelstone machine remove --dir net db4.internal`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return f.run(cmd, func(ctx context.Context, o *operator.Operator) (any, string, error) {
				return map[string]string{"removed": args[0]}, args[0] + " is shut out", changes.RemoveMachine(ctx, o, args[0])
			})
		},
	}
	f.add(cmd)
	return cmd
}

// machineRow is one machine in the output of `machine list`.
type machineRow struct {
	Name      string   `json:"name"`
	Host      string   `json:"host"`
	Site      string   `json:"site,omitempty"`
	Ports     string   `json:"ports"`
	Roles     []string `json:"roles,omitempty"`
	Nodes     []string `json:"nodes"`
	Answers   bool     `json:"answers"`
	Running   []string `json:"running"`
	Room      int      `json:"room"`
	FreeBytes uint64   `json:"free_bytes"`
	Problems  []string `json:"problems"`
}

func newListMachinesCommand() *cobra.Command {
	var f operatorFlags
	cmd := &cobra.Command{
		Use: "list --dir D", Short: "Ask each machine what it runs, and what it has room for", Example: `  keelstone machine list --dir net`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			list := func(r *roster.Roster, caller *operator.Caller) (any, string) {
				rows := machineRows(cmd.Context(), r, caller)
				return map[string]any{"machines": rows}, describeMachines(rows)
			}
			err := f.edit(cmd, func(o *operator.Operator) (any, string, error) {
				if _, err := o.Survey(cmd.Context()); err != nil {
					warn(cmd, "the roster may be out of date: %v", err)
				}
				result, text := list(o.Roster, o.Caller)
				return result, text, nil
			})
			if !errors.Is(err, pidfile.ErrHeld) {
				return err
			}
			// The change that is running keeps the roster up to date, and a survey could take the nodes' replies to it.
			r, caller, err := operator.Glance(f.dir)
			if err != nil {
				return err
			}
			defer caller.Transport().Close()
			result, text := list(r, caller)
			return emit(cmd, result, text)
		},
	}
	cmd.Flags().StringVar(&f.dir, "dir", "", "the `folder` that init wrote, with operator/ in it")
	require(cmd, "dir")
	return cmd
}

func machineRows(ctx context.Context, r *roster.Roster, caller *operator.Caller) []machineRow {
	rows := []machineRow{}
	reports, errs := caller.AskMachines(ctx)
	for i, m := range r.Machines {
		row := machineRow{Name: m.Name, Host: m.Host, Site: m.Site, Ports: m.Ports.String(), Roles: m.Roles, Nodes: []string{}, Running: []string{}, Problems: []string{}}
		for _, n := range r.NodesOn(m.Name) {
			row.Nodes = append(row.Nodes, n.Name)
		}
		if report := reports[i]; report != nil {
			row.Answers, row.Room, row.FreeBytes = true, len(report.Offers), report.FreeBytes
			row.Running, row.Problems = append(row.Running, report.Running...), append(row.Problems, report.Problems...)
		} else {
			row.Problems = append(row.Problems, errs[i].Error())
		}
		rows = append(rows, row)
	}
	return rows
}

func describeMachines(rows []machineRow) string {
	if len(rows) == 0 {
		return "no machine has joined: see `keelstone join --help`"
	}
	var text, problems strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "MACHINE\tSITE\tPORTS\tROOM\tFREE\tNODES")
	for _, row := range rows {
		room, free := "-", "-"
		if row.Answers {
			room, free = fmt.Sprint(row.Room), humanize.IBytes(row.FreeBytes)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", row.Name, cmp.Or(row.Site, "-"), row.Ports, room, free, cmp.Or(strings.Join(row.Nodes, " "), "none"))
		for _, problem := range row.Problems {
			fmt.Fprintf(&problems, "%s: %s\n", row.Name, strings.Trim(fmt.Sprintf("%.600q", problem), `"`))
		}
	}
	table.Flush()
	return text.String() + problems.String()
}

// heldNode checks that a machine's folder has a node of this name, and returns the path of its pid file.
func heldNode(dir, name string) (string, error) {
	if _, named := roster.ParseName(name); !named || !config.IsMachine(dir) || !config.Exists(filepath.Join(dir, name, config.ConfigFile)) {
		return "", fmt.Errorf("%s is not the folder of a machine that holds a node named %q", dir, name)
	}
	return config.PathIn(filepath.Join(dir, name), config.PIDFile), nil
}

// stopPatience outlasts the service's wait for a node that does not stop.
const stopPatience = 20 * time.Second

func newStopNodeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "stop NODE", Short: "Stop one node of this machine, and keep it down",
		Long: `Run this on the node's machine, as before "keelstone restore". The node stays down until
"keelstone machine start". A replica that stays down for long is replaced by a spare.`,
		Example: `  keelstone machine stop aggregator-0-1`, Args: cobra.ExactArgs(1),
	}
	dir := machineDirFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		pid, err := heldNode(*dir, args[0])
		if err == nil {
			err = machine.Suspend(*dir, args[0])
		}
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), stopPatience)
		defer cancel()
		for range loop.Ticks(ctx, 50*time.Millisecond) {
			if !pidfile.Held(pid) {
				return emit(cmd, map[string]string{"stopped": args[0]}, args[0]+" has stopped")
			}
		}
		return fmt.Errorf("%s still runs, so this machine's service may not have started it: its process is in %s", args[0], pid)
	}
	return cmd
}

func newStartNodeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "start NODE", Short: "Have this machine's service start a node that was stopped",
		Example: `  keelstone machine start aggregator-0-1`, Args: cobra.ExactArgs(1),
	}
	dir := machineDirFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		_, err := heldNode(*dir, args[0])
		if err == nil {
			err = machine.Resume(*dir, args[0])
		}
		if err != nil {
			return err
		}
		return emit(cmd, map[string]string{"started": args[0]}, "the machine's service starts "+args[0])
	}
	return cmd
}
