package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/operator/changes"
	"keelstone.example/keelstone/internal/ops/setup"
)

func init() {
	register(groupOperate, func() *cobra.Command {
		return newGroupCommand("sites", "Show or set the data centre of each machine", newShowSitesCommand(), newSetSitesCommand())
	})
}

// siteName is a flag's value. As in a hosts file, its case does not matter.
type siteName string

func (s *siteName) MarshalText() ([]byte, error) { return []byte(*s), nil }

func (s *siteName) UnmarshalText(text []byte) error {
	*s = siteName(strings.ToLower(strings.TrimSpace(string(text))))
	return roster.CheckSiteName(string(*s))
}

// siteNames is several, with commas between.
type siteNames []string

func (s *siteNames) MarshalText() ([]byte, error) { return []byte(strings.Join(*s, ",")), nil }

func (s *siteNames) UnmarshalText(text []byte) error {
	for word := range strings.SplitSeq(string(text), ",") {
		var name siteName
		if err := name.UnmarshalText([]byte(word)); err != nil {
			return err
		}
		*s = append(*s, string(name))
	}
	return nil
}

func siteFlag(cmd *cobra.Command, host *setup.Host) {
	textFlag(cmd, (*siteName)(&host.Site), "site", "the `name` of that machine's site, if the network has sites and no node there yet")
}

func allowFragileFlag(cmd *cobra.Command, allow *bool) {
	cmd.Flags().BoolVar(allow, "allow-fragile", false, "accept a layout in which the loss of one site stops something")
}

// risksOf lists the sites and machines that a network could not do without.
func risksOf(f *config.Folder) []string {
	risks := setup.SiteRisks(f.Roster)
	if setup.NewProvisioner(f).Spread() {
		risks = append(risks, setup.Risks(f.Roster)...)
	}
	return risks
}

type siteResult struct {
	Name     string   `json:"name"`
	Machines []string `json:"machines"`
	Nodes    []string `json:"nodes"`
	// Stops is what its loss would stop.
	Stops []string `json:"stops"`
}

func describeSites(r *roster.Roster) (any, string) {
	results := []siteResult{}
	var text strings.Builder
	for _, name := range r.Sites() {
		inside := func(n roster.Node) bool { return n.Site == name }
		site := siteResult{Name: name, Stops: append([]string{}, setup.Stops(r, inside)...)}
		for _, n := range r.Servers() {
			if inside(n) {
				site.Machines, site.Nodes = append(site.Machines, n.Machine()), append(site.Nodes, n.Name)
			}
		}
		slices.Sort(site.Machines)
		site.Machines = slices.Compact(site.Machines)
		stops := "nothing"
		if len(site.Stops) > 0 {
			stops = strings.Join(site.Stops, ", ")
		}
		fmt.Fprintf(&text, "site %s\n  machines        %s\n  nodes           %s\n  its loss stops  %s\n",
			name, strings.Join(site.Machines, " "), strings.Join(site.Nodes, " "), stops)
		results = append(results, site)
	}
	if len(results) == 0 {
		text.WriteString("this network has no sites; `keelstone sites set` names them")
	}
	return map[string]any{"sites": results}, text.String()
}

func newShowSitesCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:     "show --dir D",
		Short:   "List each site's machines and nodes, and what its loss would stop",
		Example: `  keelstone sites show --dir net`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			f, err := operator.LoadAny(dir)
			if err != nil {
				return err
			}
			result, text := describeSites(f.Roster)
			return emit(cmd, result, text)
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the `folder` that init wrote, or any node's")
	require(cmd, "dir")
	return cmd
}

func newSetSitesCommand() *cobra.Command {
	var f operatorFlags
	var hostsFile string
	cmd := &cobra.Command{
		Use:   "set --dir D --hosts FILE",
		Short: "Give a running network's machines their sites",
		Long: `Reads each machine's site=NAME from a hosts file, and publishes a roster with those.
It moves and restarts nothing, and warns of each site whose loss would stop something.
From then on, a change that would add such a risk is refused.` + rerunHelp,
		Example: `  keelstone sites set --dir net --hosts hosts.txt`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			hosts, err := parseFile(hostsFile, setup.ParseHosts)
			if err != nil {
				return err
			}
			return f.run(cmd, func(ctx context.Context, o *operator.Operator) (any, string, error) {
				err := changes.SetSites(ctx, o, hosts)
				result, text := describeSites(o.Roster)
				return result, text, err
			})
		},
	}
	f.add(cmd)
	cmd.Flags().StringVar(&hostsFile, "hosts", "", "a `file` with a line for each machine: HOST site=NAME")
	require(cmd, "hosts")
	return cmd
}
