package setup

import (
	"errors"
	"fmt"
	"iter"
	"net"
	"regexp"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/joining"
)

// Host is one machine of a hosts file.
type Host struct {
	// Name is the DNS name or IP address at which other nodes reach it.
	Name string
	// Site is the data centre that it stands in, if the network names any.
	Site string
	// Roles and Nodes say what it may run. With neither, it may run anything.
	Roles []roster.Role
	Nodes []string
	// Aliases are further names in its gateways' certificates. Clients use the first.
	Aliases []string
	// Line is set if the machine has made its own keys, with `keelstone join`.
	Line *joining.Line
}

var dnsName = regexp.MustCompile(`^[A-Za-z0-9]([A-Za-z0-9._-]*[A-Za-z0-9])?$`)

// CheckHostName reports a name that cannot be both dialled and used for a folder.
func CheckHostName(name string) error {
	if (len(name) > 253 || !dnsName.MatchString(name)) && net.ParseIP(name) == nil {
		return fmt.Errorf("%q is not a host name or IP address (ports come from --base-port)", name)
	}
	if name == roster.OperatorName || name == RetiredDir || strings.HasSuffix(name, ".json") {
		return fmt.Errorf("a host cannot be called %q, which names a folder or file: use its full name or its address", name)
	}
	return nil
}

// ParseHosts reads a hosts file, which has one machine a line:
//
//	HOST [site=NAME] [certifier] [checker] [aggregator] [gateway] [NODE-NAME...] [name=ALIAS...] [join=KEYS]   # comment
func ParseHosts(text string) ([]Host, error) {
	var hosts []Host
	for number, words := range wordsByLine(text) {
		host, err := parseHost(words)
		if err == nil && slices.ContainsFunc(hosts, func(h Host) bool { return strings.EqualFold(h.Name, host.Name) }) {
			err = fmt.Errorf("%s is listed twice", host.Name)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
		hosts = append(hosts, host)
	}
	if len(hosts) == 0 {
		return nil, errors.New("it lists no host")
	}
	return hosts, nil
}

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// wordsByLine yields the number and the words of each line that has any before a #.
func wordsByLine(text string) iter.Seq2[int, []string] {
	return func(yield func(int, []string) bool) {
		for i, line := range strings.Split(lineEnds.Replace(strings.TrimPrefix(text, "\ufeff")), "\n") {
			line, _, _ = strings.Cut(line, "#")
			if words := strings.Fields(strings.ReplaceAll(line, ",", " ")); len(words) > 0 && !yield(i+1, words) {
				return
			}
		}
	}
}

func parseHost(words []string) (Host, error) {
	host := Host{Name: words[0]}
	err := CheckHostName(host.Name)
	roles := []roster.Role{roster.Certifier, roster.Checker, roster.Aggregator, roster.Gateway}
	for _, word := range words[1:] {
		role := slices.IndexFunc(roles, func(r roster.Role) bool { return r.String() == strings.TrimSuffix(word, "s") })
		if alias, ok := strings.CutPrefix(word, "name="); ok {
			host.Aliases, err = append(host.Aliases, alias), errors.Join(err, CheckHostName(alias))
		} else if site, ok := strings.CutPrefix(strings.ToLower(word), "site="); ok {
			if host.Site != "" {
				return host, fmt.Errorf("%s is given two sites", host.Name)
			}
			host.Site, err = site, errors.Join(err, roster.CheckSiteName(site))
		} else if keys, ok := strings.CutPrefix(word, joining.LinePrefix); ok {
			line, failure := joining.ParseLine(keys)
			if failure == nil && (host.Line != nil || !strings.EqualFold(line.Machine.Host, host.Name)) {
				failure = fmt.Errorf("it has the keys of the machine at %s", line.Machine.Host)
			}
			host.Line, err = line, errors.Join(err, failure)
		} else if role >= 0 {
			host.Roles = append(host.Roles, roles[role])
		} else if _, ok := roster.ParseName(word); ok && word != roster.OperatorName {
			host.Nodes = append(host.Nodes, word)
		} else {
			return host, fmt.Errorf("%q is not certifier, checker, aggregator, gateway, a node's name, site=NAME or name=ALIAS", word)
		}
	}
	return host, err
}

func (h Host) takes(role roster.Role) bool {
	return len(h.Roles)+len(h.Nodes) == 0 || slices.Contains(h.Roles, role)
}

// ClientNames lists the names by which clients know the machine, best first.
func (h Host) ClientNames() []string { return append(slices.Clone(h.Aliases), h.Name) }

// LocalHosts stands this machine in for one in each of some sites, to try a layout out.
func LocalHosts(sites []string) []Host {
	var hosts []Host
	for _, site := range sites {
		hosts = append(hosts, Host{Name: loopback, Site: site})
	}
	return hosts
}

// runs reports whether n is on this machine. Local hosts share a name, and differ by their sites.
func (h Host) runs(n roster.Node) bool {
	return strings.EqualFold(h.Name, n.Machine()) && (h.Site == "" || h.Site == n.Site)
}

// among returns h with the site of the nodes that it already runs, unless it names one.
func (h Host) among(running []roster.Node) Host {
	if i := slices.IndexFunc(running, h.runs); i >= 0 {
		h.Site = running[i].Site
	}
	return h
}
