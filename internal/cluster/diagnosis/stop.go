package diagnosis

import (
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// Stop says whether some nodes can be stopped now.
type Stop struct {
	Nodes []string
	// Obstacles has a sentence for each group that would be left short. They can be stopped if there is none.
	Obstacles []string
}

// CanStop takes the names of nodes, machines and sites that would be stopped together. A node that
// is already lost is no obstacle, and nor is a fault in a group that none of them is in.
func (d Diagnosis) CanStop(names []string) (Stop, error) {
	named := func(n roster.Node, name string) bool {
		return name != "" && (n.Name == name || n.Site == name || n.Machine() == name || n.On == name)
	}
	servers := d.roster.Servers()
	for _, name := range names {
		if !slices.ContainsFunc(servers, func(n roster.Node) bool { return named(n, name) }) {
			return Stop{}, fmt.Errorf("the network has no node, machine or site called %.80s", name)
		}
	}
	stop := Stop{Nodes: namesOf(servers, func(n roster.Node) bool {
		return slices.ContainsFunc(names, func(name string) bool { return named(n, name) })
	})}
	// A node that is low on disk votes on, even if it is not ready for spends.
	lost := func(name string) bool { return d.harm[name] == disabled && !d.lowOnDisk(name) }
	for _, m := range d.Margins {
		matters := slices.ContainsFunc(stop.Nodes, func(name string) bool { return m.includes(name) && !lost(name) })
		after := m.counted(func(name string) harm {
			// One that has just restarted is no problem yet, but cannot be relied on. Nor can one that is low on disk.
			if slices.Contains(stop.Nodes, name) || d.reports[name] == nil || !d.reports[name].Ready || d.lowOnDisk(name) {
				return disabled
			}
			return d.harm[name]
		})
		noSlower := after.Spare() >= 0 && after.prompt() == m.prompt()
		if why := after.shortfall("would have"); matters && why != "" && !noSlower {
			stop.Obstacles = append(stop.Obstacles, why)
		}
	}
	return stop, nil
}
