package setup

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// RetiredDir holds the folders of nodes that were moved, replaced or removed.
const RetiredDir = "retired"

// reusedRuns keeps ports that are handed out again below those that Linux lends to outgoing connections.
const reusedRuns = 6000

// Provisioner gives addresses and folders to nodes that join a network, at its start
// or later.
type Provisioner struct {
	// Operator holds what every node's folder repeats: the network file, the
	// genesis, the signed roster and the standing settings.
	Operator *config.Folder
	nextPort int
	reserved []roster.Node
	// taken is nil until the ports above the reserved ones are used up. Lower ones are then handed out again.
	taken map[int]bool
	keys  map[string]ed25519.PrivateKey
}

// NewProvisioner returns a provisioner that hands out the ports after those in the operator's roster.
func NewProvisioner(operator *config.Folder) *Provisioner {
	p := &Provisioner{Operator: operator, keys: map[string]ed25519.PrivateKey{}}
	p.Reserve(operator.Roster.Nodes)
	for _, m := range operator.Roster.Machines {
		p.nextPort = max(p.nextPort, m.Ports.Last+1)
	}
	return p
}

// Reserve keeps the ports of some nodes from being handed out.
func (p *Provisioner) Reserve(nodes []roster.Node) {
	for _, n := range nodes {
		p.nextPort = max(p.nextPort, PortOf(n.Admin)+1)
	}
	p.reserved = append(p.reserved, nodes...)
}

// findRoom moves on to a run of count ports that no node has. Each move takes new ports, so a network that lives long enough passes the last.
func (p *Provisioner) findRoom(count int) {
	if p.taken == nil && p.reserved != nil && p.nextPort+count-1 > maxPort {
		p.taken = map[int]bool{}
		for _, n := range p.reserved {
			p.taken[PortOf(n.Address)], p.taken[PortOf(n.Admin)] = true, true
		}
		for _, url := range p.Operator.Network.Gateways {
			p.taken[PortOf(url[strings.LastIndex(url, "/")+1:])] = true
		}
		for _, m := range p.Operator.Roster.Machines {
			for port := m.Ports.First; port <= m.Ports.Last; port++ {
				p.taken[port] = true
			}
		}
		// It goes by the version, so that a node seldom gets the ports of one that has only just left.
		p.nextPort = DefaultBasePort + 3*int(p.Operator.Roster.Version%reusedRuns)
	}
	for port := p.nextPort; port < p.nextPort+count; port++ {
		if p.taken[port] {
			p.nextPort = port + 1
		}
	}
}

// Spread reports whether the network runs on many machines. Only then do its
// gateways have TLS, its nodes listen beyond loopback, and its folders lie
// under one folder a machine.
func (p *Provisioner) Spread() bool { return p.Operator.Network.CA != "" }

// ClientURL takes a port for the clients of a gateway that they know by name.
func (p *Provisioner) ClientURL(name string) string {
	p.findRoom(3) // the gateway's own two follow
	p.nextPort++
	return p.url(name, p.nextPort-1)
}

func (p *Provisioner) url(name string, port int) string {
	if p.Spread() {
		return "https://" + address(name, port)
	}
	return "http://" + address(loopback, port)
}

// UsualURL is the URL that a gateway got if it was added with no other name than its host's.
func (p *Provisioner) UsualURL(gateway roster.Node) string {
	if gateway.Removed() {
		return ""
	}
	return p.url(HostOf(gateway), PortOf(gateway.Address)-1)
}

// URLsInUse returns the URLs that the operator's network file, which has one for each
// gateway number that was ever given out, has for a roster's gateways.
func URLsInUse(own *proof.Network, r *roster.Roster) []string {
	var urls []string
	for _, n := range r.ServingGateways() {
		if n.Index < len(own.Gateways) && !slices.Contains(urls, own.Gateways[n.Index]) {
			urls = append(urls, own.Gateways[n.Index])
		}
	}
	return urls
}

// Public returns the network file for anyone but the operator.
func (p *Provisioner) Public() *proof.Network {
	public := *p.Operator.Network
	public.Gateways = URLsInUse(p.Operator.Network, p.Operator.Roster)
	return &public
}

// Locate gives n two ports of its own on host, and that machine's site. On a local network
// host needs no name, and n keeps its site unless host names one.
func (p *Provisioner) Locate(n *roster.Node, host Host) error {
	if p.findRoom(2); p.nextPort+1 > maxPort {
		return errors.New("the nodes need more ports than remain above the base port")
	}
	if p.Spread() {
		host = host.among(p.Operator.Roster.Nodes)
	} else {
		host = Host{Name: loopback, Site: cmp.Or(host.Site, n.Site)}
	}
	n.Address, n.Admin, n.Site = address(host.Name, p.nextPort), address(host.Name, p.nextPort+1), host.Site
	n.On = ""
	p.nextPort += 2
	return nil
}

// SkipBusyPorts moves a local network on to count ports that no other program holds.
func (p *Provisioner) SkipBusyPorts(count int) {
	for p.findRoom(count); !p.Spread() && p.nextPort < maxPort && !portsFree(p.nextPort, count); p.findRoom(count) {
		p.nextPort++
	}
}

// NewKey makes the named node's key, for Write to store.
func (p *Provisioner) NewKey(name string) ed25519.PublicKey {
	p.keys[name] = config.NewKey()
	return p.keys[name].Public().(ed25519.PublicKey)
}

// Path returns where n's folder belongs, relative to the network's.
func (p *Provisioner) Path(n roster.Node) string {
	if p.Spread() {
		return filepath.Join(HostOf(n), n.Name)
	}
	return n.Name
}

// Write creates n's folder under root, unless its machine does that. clientNames are for a gateway's certificate.
func (p *Provisioner) Write(root string, n roster.Node, clientNames []string) error {
	if n.On != "" {
		return nil
	}
	clientPort := 0
	if n.Role == roster.Gateway {
		url := p.Operator.Network.Gateways[n.Index]
		clientPort = PortOf(url[strings.LastIndex(url, ":"):])
	}
	f := FolderFor(p.Operator, n, clientPort)
	f.Dir, f.Network = filepath.Join(root, p.Path(n)), p.Public()
	if err := sudo.MkdirAll(filepath.Dir(f.Dir), 0o755); err != nil {
		return err
	}
	if p.Spread() {
		if err := config.WriteFile(filepath.Join(filepath.Dir(f.Dir), config.NetworkFile), f.Network.Encode(), 0o644); err != nil {
			return err
		}
	}
	if err := f.Create(p.keys[n.Name]); err != nil {
		return err
	}
	if n.Role == roster.Gateway && p.Spread() {
		if err := IssueCertificate(p.Operator, f.Dir, clientNames); err != nil {
			return err
		}
	}
	return config.SyncDir(filepath.Dir(f.Dir))
}
