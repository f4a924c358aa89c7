package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/joining"
)

func init() { register(groupKeep, newJoinCommand) }

// defaultMachineDir is the one that the systemd unit names.
const defaultMachineDir = "/var/lib/keelstone"

func machineDirFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("dir", defaultMachineDir, "this machine's `folder`")
}

// specFlags are those that describe a machine, which only its first join takes.
var specFlags = []string{"host", "site", "machine", "ports", "roles", "name"}

type joinFlags struct {
	joining.Spec
	ports string
}

func newJoinCommand() *cobra.Command {
	f := joinFlags{Spec: joining.Spec{KeepRetired: joining.DefaultKeepRetired}}
	cmd := &cobra.Command{
		Use:   "join [INVITATION] --host HOST",
		Short: "Make this machine's keys, and print the line that lets it join a network",
		Long: `Makes the machine's keys in its folder, where they stay, and fixes the range of ports
that all its nodes will use. It prints one line, which holds no secret. The network's
operator gives that to "keelstone machine add", or to "keelstone init --hosts".

INVITATION is the operator's invitation.json, which says what network this is. Give it
now, or later by itself. A folder that already holds nodes needs none, nor --host, and the
machine takes those over. "keelstone node FOLDER" then runs what the roster puts here.`,
		Example: `  keelstone join --host db1.internal --site north --roles aggregator,gateway
  keelstone join invitation.json`,
		Args: cobra.MaximumNArgs(1),
	}
	dir := machineDirFlag(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.Host, "host", "", "the `name` or address at which other machines reach this one")
	flags.StringVar(&f.Site, "site", "", "the `name` of its data centre, if the network has sites")
	flags.StringVar(&f.Name, "machine", "", "its `name` in the roster (default: its host)")
	flags.StringVar(&f.ports, "ports", "", fmt.Sprintf("the `range` that it listens in: two ports, and three for each node (default %v)", roster.PortsFor(joining.DefaultFirstPort, joining.DefaultSlots)))
	flags.StringSliceVar(&f.Roles, "roles", nil, "run only these `roles`: certifier, checker, aggregator or gateway (default: any)")
	flags.StringArrayVar(&f.Aliases, "name", nil, "a further `name` for its gateways' certificate; clients use the first (may be repeated)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		invitation, err := f.findInvitation(*dir, args)
		if err != nil {
			return err
		}
		own, err := f.open(cmd, *dir, invitation)
		if err == nil && invitation != nil {
			err = own.Accept(invitation)
		}
		if err != nil {
			return err
		}
		return reportJoin(cmd, own)
	}
	return cmd
}

// findInvitation reads the one that is named, or makes one from the nodes in dir. It returns nil if there is neither.
// Those nodes also say what the machine's host is.
func (f *joinFlags) findInvitation(dir string, args []string) (invitation *joining.Invitation, err error) {
	if held, _ := config.NodeDirs(dir); len(held) > 0 && !config.IsMachine(dir) { // a new folder holds none
		folders, err := loadNodeFolders(held)
		if err != nil {
			return nil, err
		}
		for _, node := range folders {
			if !node.ListedIn(node.Roster) { // the entry is its successor's
				continue
			}
			host := node.Self().Machine()
			if f.Host = cmp.Or(f.Host, host); !strings.EqualFold(f.Host, host) {
				return nil, usagef("the roster has %s at %s, and not at %s: a machine joins with its nodes' host", node.Dir, host, f.Host)
			}
		}
		invitation = joining.InviteLike(folders)
	}
	if len(args) > 0 {
		return joining.ReadInvitation(args[0])
	}
	return invitation, nil
}

// open makes the machine's folder, unless it has joined with these flags before.
func (f *joinFlags) open(cmd *cobra.Command, dir string, invitation *joining.Invitation) (own *joining.Folder, err error) {
	if err := checkHostNames(append(slices.Clone(f.Aliases), f.Host)...); err != nil {
		return nil, err
	}
	if f.Ports, err = joining.ParsePorts(f.ports); f.ports != "" && err != nil {
		return nil, usageError{err}
	}
	if config.IsMachine(dir) {
		if own, err = joining.Open(dir); err != nil {
			return nil, err
		}
		same := []bool{f.Host == own.Host, f.Site == own.Site, f.Name == own.Name, f.Ports == own.Ports, slices.Equal(f.Roles, own.Roles), slices.Equal(f.Aliases, own.Aliases)}
		for i, name := range specFlags {
			if cmd.Flags().Changed(name) && !same[i] {
				return nil, usagef("this machine has joined with another --%s: see %s", name, own.Path(config.MachineFile))
			}
		}
		return own, nil
	}
	if f.Host == "" {
		return nil, usagef("say with --host how other machines reach this one")
	}
	known := new(roster.Roster)
	if invitation != nil {
		given, err := invitation.Open()
		if err != nil {
			return nil, fmt.Errorf("the invitation is damaged: %w", err)
		}
		known = given.Roster
	}
	f.Name = cmp.Or(f.Name, joining.NameOf(f.Host))
	f.Site, f.Ports = cmp.Or(f.Site, joining.SiteOf(known, f.Host)), cmp.Or(f.Ports, joining.FreePorts(known, f.Host, f.Name))
	if err := f.Check(); err != nil {
		return nil, usageError{err}
	}
	return joining.Create(dir, f.Spec)
}

func reportJoin(cmd *cobra.Command, own *joining.Folder) error {
	_, line, err := own.Line()
	if err != nil {
		return err
	}
	result := map[string]any{"machine": own.Name, "line": line, "ports": own.Ports.String(), "folder": own.Dir, "listed": false}
	if !own.Invited() {
		fmt.Fprintf(cmd.ErrOrStderr(), "Give the network's operator this line. Then run `keelstone join %s` here, with the file that you get back.\n", joining.InvitationFile)
		return emit(cmd, result, line)
	}
	f, err := config.Load(own.Dir)
	if err != nil {
		return err
	}
	listed, _ := f.Roster.Machine(own.Name)
	asked := own.Machine()
	if listed.Key != asked.Key || listed.Ports != asked.Ports || !slices.Equal(listed.Roles, asked.Roles) {
		fmt.Fprintf(cmd.ErrOrStderr(), "Give the network's operator this line, for `keelstone machine add`. The network's fingerprint is %s.\n", f.Fingerprint())
		return emit(cmd, result, line)
	}
	names := []string{}
	for _, n := range f.Roster.NodesOn(own.Name) {
		names = append(names, n.Name)
	}
	result["listed"], result["nodes"], result["fingerprint"] = true, names, f.Fingerprint()
	return emit(cmd, result, fmt.Sprintf("%s has joined the network with fingerprint %s\nits service will run %s", own.Name, f.Fingerprint(), cmp.Or(strings.Join(names, ", "), "no node yet")))
}
