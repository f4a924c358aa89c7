package setup

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// FewestSites is the least that can lose any one of them: seven seats, at most two in each.
const FewestSites = 4

// SiteRisks has a line for each site whose loss would stop something.
func SiteRisks(r *roster.Roster) []string { return siteRisks(r, nil) }

func siteRisks(r *roster.Roster, excused []string) (risks []string) {
	const longestList = 6
	for _, site := range r.Sites() {
		stopped := slices.DeleteFunc(stoppedWith(r, site), func(name string) bool { return slices.Contains(excused, name) })
		if more := len(stopped) - longestList; more > 1 {
			stopped = append(stopped[:longestList], fmt.Sprint(more, " more shards"))
		}
		if len(stopped) > 0 {
			risks = append(risks, fmt.Sprintf("losing site %s would stop %s", site, english.WordSeries(stopped, "and")))
		}
	}
	return risks
}

func stoppedWith(r *roster.Roster, sites ...string) (stopped []string) {
	for _, site := range sites {
		stopped = append(stopped, Stops(r, func(n roster.Node) bool { return n.Site == site })...)
	}
	return stopped
}

// CheckSites reports why the nodes must not go from where before has them, which is empty for a
// new network, to where after does. Unless allowFragile, nothing may come to depend on one
// site. What already did is excused, so that a bad layout can be mended a step at a time.
func CheckSites(before, after *roster.Roster, allowFragile bool) error {
	if err := checkLabels(before, after); err != nil || allowFragile {
		return err
	}
	excused := stoppedWith(before, before.Sites()...)
	risks := siteRisks(after, excused)
	if len(risks) == 0 {
		return nil
	}
	advice := "A site may hold two of the seven seats, under half of a shard's replicas, and not every gateway."
	if sites := len(after.Sites()); sites < FewestSites {
		advice = fmt.Sprintf("%s cannot do, however the nodes lie: a round needs five of the seven seats, so a site may hold only two, and that takes %d sites.",
			english.Plural(sites, "site", ""), FewestSites)
	}
	return fmt.Errorf("this layout would not outlast the loss of a site:\n  %s\n%s\nChoose other machines, or accept the risk with --allow-fragile",
		strings.Join(risks, "\n  "), advice)
}

// checkLabels requires of each node that is new or has moved that it has a site if
// and only if the others do, and the same as any other on its machine.
func checkLabels(before, after *roster.Roster) error {
	if len(after.Sites()) == 0 {
		return nil
	}
	servers, hadSites := after.Servers(), len(before.Sites()) > 0
	for _, n := range servers {
		old, _ := before.Node(n.Name)
		switch stays := old.Address == n.Address && old.Site == n.Site; {
		case stays && !hadSites:
			return errors.New("this network has no sites yet: give its machines theirs with `keelstone sites set` first")
		case stays, n.Machine() == loopback && n.Site != "":
			continue
		case n.Site == "":
			return fmt.Errorf("%s has no site, and other machines do (%s): name it with site=NAME in a hosts file, or --site beside --host",
				n.Machine(), strings.Join(after.Sites(), ", "))
		}
		for _, other := range servers {
			if other.Site != "" && other.Site != n.Site && strings.EqualFold(other.Machine(), n.Machine()) {
				return fmt.Errorf("%s is in site %s, and not in %s: if it has moved, say so with `keelstone sites set`", n.Machine(), other.Site, n.Site)
			}
		}
	}
	return nil
}

// AssignSites gives each server of r, which is not yet shared, the site of its machine in hosts.
// A machine that is left out keeps the site that it has.
func AssignSites(r *roster.Roster, hosts []Host) error {
	for _, n := range r.Servers() {
		if i := slices.IndexFunc(hosts, func(h Host) bool { return h.Site != "" && strings.EqualFold(h.Name, n.Machine()) }); i >= 0 {
			n.Site = hosts[i].Site
		}
		if n.Site == "" {
			return fmt.Errorf("the hosts file has no site for %s, which runs %s: add a line such as `%[1]s site=NAME`", n.Machine(), n.Name)
		}
		r.Put(n)
	}
	for i, m := range r.Machines {
		if at := slices.IndexFunc(hosts, func(h Host) bool { return h.Site != "" && strings.EqualFold(h.Name, m.Host) }); at >= 0 {
			r.Machines[i].Site = hosts[at].Site
		}
	}
	return nil
}
