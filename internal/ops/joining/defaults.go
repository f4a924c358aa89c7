package joining

import (
	"cmp"
	"net"
	"slices"
	"strconv"
	"strings"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
)

// NameOf is the name of a machine that was given none.
func NameOf(host string) string {
	name := strings.TrimLeft(strings.ReplaceAll(strings.ToLower(host), ":", "-"), "-")
	return name[:min(len(name), 63)]
}

func nodesAt(r *roster.Roster, host string) []roster.Node {
	return slices.DeleteFunc(r.Servers(), func(n roster.Node) bool { return !strings.EqualFold(n.Machine(), host) })
}

// SiteOf is the site of the nodes that a host already runs, if any.
func SiteOf(r *roster.Roster, host string) string {
	if nodes := nodesAt(r, host); len(nodes) > 0 {
		return nodes[0].Site
	}
	return ""
}

// FreePorts returns the range that a machine had before, or else the usual one, moved up by hundreds past whatever its host runs.
func FreePorts(r *roster.Roster, host, name string) roster.Ports {
	if m, listed := r.Machine(name); listed {
		return m.Ports
	}
	var used []roster.Ports
	for _, n := range nodesAt(r, host) {
		_, text, _ := net.SplitHostPort(n.Address)
		port, _ := strconv.Atoi(text)
		used = append(used, roster.Ports{First: port - 1, Last: port + 1})
	}
	for _, m := range r.Machines {
		if strings.EqualFold(m.Host, host) {
			used = append(used, m.Ports)
		}
	}
	for first := DefaultFirstPort; ; first += 100 {
		ports := roster.PortsFor(first, DefaultSlots)
		if !slices.ContainsFunc(used, func(u roster.Ports) bool { return u.First <= ports.Last && ports.First <= u.Last }) {
			return ports
		}
	}
}

// InviteLike returns the invitation for a machine that already holds these nodes. New ones get their replicas' settings.
func InviteLike(held []*config.Folder) *Invitation {
	newest := slices.MaxFunc(held, func(a, b *config.Folder) int { return cmp.Compare(a.View.Height(), b.View.Height()) })
	i := Invite(newest, newest.Network)
	for _, f := range held {
		i.Settings = i.Settings.Or(f.Settings)
	}
	switch host, _, _ := net.SplitHostPort(newest.AdminListen); host {
	case config.AdminOnAll.Host(""):
		i.AdminOn = config.AdminOnAll
	case config.AdminOnLoopback.Host(""):
	default:
		i.AdminOn = config.AdminOnHost
	}
	return i
}
