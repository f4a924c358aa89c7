package operator

import (
	"context"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
)

// Spares lists, as a hosts file would, the machines that have joined, are not being drained, and offer to run a node.
func (o *Operator) Spares(ctx context.Context) (hosts []setup.Host) {
	reports, _ := o.AskMachines(ctx) // one that is silent is no spare
	for i, m := range o.Roster.Machines {
		if reports[i] == nil || len(reports[i].Offers) == 0 || o.Roster.Drains(m.Name) {
			continue
		}
		h := setup.Host{Name: m.Name, Site: m.Site}
		if only, _ := JoinedAs(o.Roster, m.Host); only.Name == m.Name { // by its host, a placement knows which nodes it has
			h.Name = m.Host
		}
		roles := []roster.Role{roster.Aggregator, roster.Gateway, roster.Checker, roster.Certifier}
		h.Roles = slices.DeleteFunc(roles, func(role roster.Role) bool { return !m.Takes(role) })
		hosts = append(hosts, h)
	}
	return hosts
}

// CheckPlaces is CheckHosts for a command that can use the machines which have joined, whether or not it is given any.
func (h *Home) CheckPlaces(flag string, hosts ...setup.Host) error {
	unjoined := func(host setup.Host) bool {
		_, joined := JoinedAs(h.Roster, host.Name)
		return !joined
	}
	if len(h.Roster.Machines) > 0 && !slices.ContainsFunc(hosts, unjoined) {
		return nil
	}
	return h.CheckHosts(len(hosts) > 0, flag)
}
