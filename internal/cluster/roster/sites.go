package roster

import (
	"fmt"
	"regexp"
	"slices"
)

// A site is a set of machines that can fail together, such as a data centre. Sites decide
// where nodes are placed and which peer is asked first. No quorum is counted by them.

var siteName = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,31}$`)

// CheckSiteName reports a name that no site can have.
func CheckSiteName(name string) error {
	if !siteName.MatchString(name) {
		return fmt.Errorf("%q is not a site's name: use up to 32 of a-z, 0-9, '-', '_' and '.', starting with a letter or digit", name)
	}
	return nil
}

// Sites lists the sites that have a server, in order. It is empty if the network names none.
func (r *Roster) Sites() []string {
	var sites []string
	for i := range r.Nodes {
		if site := r.Nodes[i].Site; site != "" && !slices.Contains(sites, site) {
			sites = append(sites, site)
		}
	}
	slices.Sort(sites)
	return sites
}

// Near reports whether two nodes are known to be in one site.
func (n Node) Near(other Node) bool { return n.Site != "" && n.Site == other.Site }

// NearestFirst sorts nodes so that those in the named node's site come first. The rest keep their order.
func (r *Roster) NearestFirst(name string, nodes []Node) []Node {
	self, _ := r.Node(name)
	distance := func(n Node) int {
		if self.Near(n) {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(nodes, func(a, b Node) int { return distance(a) - distance(b) })
	return nodes
}
