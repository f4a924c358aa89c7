package roster

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"keelstone.example/keelstone/proof"
)

// A machine that has joined runs one service, which starts whatever nodes the roster puts On it. Only the
// operator's signature lists a machine. Its key can then do no more than fetch the roster, report, and sign
// Offers: fresh keys that it has made for nodes. So no private key travels, and no list of keys runs out.

// MaxMachines bounds the machines of a roster.
const MaxMachines = 1024

// Machine is a computer that has joined the network.
type Machine struct {
	Name string `json:"name"`
	// Host is the name or address at which the others reach it.
	Host  string          `json:"host"`
	Site  string          `json:"site,omitempty"`
	Ports Ports           `json:"ports"`
	Key   proof.PublicKey `json:"key"`
	// Roles names those that its owner lets it run. Empty means any.
	Roles []string `json:"roles,omitempty"`
	// Serial is the version of the roster that added it, or that last took one of its offers.
	// Only offers with this number can be taken, so none is taken twice, however long ago that was.
	Serial uint64 `json:"serial"`
}

// Ports is the fixed range in which a machine listens. The first two are its service's, for peers and for
// metrics. Each three after those are a slot for one node: for a gateway's clients, for peers and for metrics.
type Ports struct {
	First int `json:"first"`
	Last  int `json:"last"`
}

const (
	servicePorts = 2
	slotPorts    = 3
	// MaxSlots bounds the nodes of one machine.
	MaxSlots = 64
)

// PortsFor returns the range from first that has room for a number of nodes.
func PortsFor(first, slots int) Ports {
	return Ports{first, first + servicePorts + slots*slotPorts - 1}
}

// Slots is how many nodes the range has room for.
func (p Ports) Slots() int { return (p.Last + 1 - p.First - servicePorts) / slotPorts }

func (p Ports) String() string { return fmt.Sprintf("%d-%d", p.First, p.Last) }

// clientPort is the first of a slot's.
func (p Ports) clientPort(slot int) int { return p.First + servicePorts + slot*slotPorts }

func (m Machine) address(port int) string { return net.JoinHostPort(m.Host, strconv.Itoa(port)) }

const servicePrefix = "machine-"

// Service is the machine's service as a peer of the nodes. It is none of the roster's Nodes.
func (m Machine) Service() Node {
	return Node{
		Name: servicePrefix + m.Name, Role: MachineService, Site: m.Site, Key: m.Key[:], On: m.Name,
		Address: m.address(m.Ports.First), Admin: m.address(m.Ports.First + 1),
	}
}

// Takes reports whether the machine may run nodes of a role.
func (m Machine) Takes(role Role) bool {
	if role == Learner {
		role = Aggregator
	}
	return len(m.Roles) == 0 || slices.Contains(m.Roles, role.String())
}

// Home names the machine that n runs on: the one that has joined, or else the host in its address.
func (n Node) Home() string {
	if n.On != "" {
		return n.On
	}
	return n.Machine()
}

// Machine finds a machine that has joined by its name.
func (r *Roster) Machine(name string) (Machine, bool) {
	if i := r.machineAt(name); i >= 0 {
		return r.Machines[i], true
	}
	return Machine{}, false
}

func (r *Roster) machineAt(name string) int {
	return slices.IndexFunc(r.Machines, func(m Machine) bool { return m.Name == name })
}

// Peer finds by name whatever may hold a connection: a node, or a machine's service.
func (r *Roster) Peer(name string) (Node, bool) {
	if machine, isService := strings.CutPrefix(name, servicePrefix); isService {
		if m, ok := r.Machine(machine); ok {
			return m.Service(), true
		}
	}
	return r.Node(name)
}

// PeerByKey is Peer for a present key.
func (r *Roster) PeerByKey(key ed25519.PublicKey) (Node, bool) {
	if i := slices.IndexFunc(r.Machines, func(m Machine) bool { return key.Equal(ed25519.PublicKey(m.Key[:])) }); i >= 0 {
		return r.Machines[i].Service(), true
	}
	return r.ByKey(key)
}

// NodesOn lists what the named machine's service is to run.
func (r *Roster) NodesOn(machine string) []Node {
	return slices.DeleteFunc(r.Servers(), func(n Node) bool { return n.On != machine })
}

// AddMachine lists m. It is for a roster that is not yet shared.
func (r *Roster) AddMachine(m Machine) {
	m.Serial = r.Version
	r.Machines = append(r.Machines, m)
}

// RemoveMachine takes the named machine off the list. It is for a roster that is not yet shared.
func (r *Roster) RemoveMachine(name string) {
	r.Machines = slices.DeleteFunc(r.Machines, func(m Machine) bool { return m.Name == name })
}

// Offer is a machine's word that it holds the private half of a fresh key, and will run a node under it.
type Offer struct {
	Machine   string          `json:"machine"`
	Serial    uint64          `json:"serial"`
	Key       proof.PublicKey `json:"key"`
	Signature proof.Signature `json:"signature"`
	// Possession is Key's own signature. Without it a stolen machine could have someone else's key listed, which could then never be used.
	Possession proof.Signature `json:"possession,omitzero"`
}

// lastProtocolWithoutPossession is that of the last release whose machines leave Offer.Possession out.
const lastProtocolWithoutPossession = 8

// ErrUnproven means that an offer lacks the signature of the key that it offers.
var ErrUnproven = errors.New("it does not prove that it has the key, as when its service still runs an earlier release")

// NewOffer offers a key. machineKey is the private half of m's.
func NewOffer(network proof.Hash, m Machine, key, machineKey ed25519.PrivateKey) Offer {
	o := Offer{Machine: m.Name, Serial: m.Serial, Key: proof.PublicKey(key[ed25519.SeedSize:])}
	o.Possession = proof.Signature(ed25519.Sign(key, o.possession(network, m)))
	o.Signature = proof.Signature(ed25519.Sign(machineKey, o.statement(network)))
	return o
}

func (o Offer) statement(network proof.Hash) []byte {
	return Statement("offer", network, o.Serial, o.Key)
}

// possession names the machine's key, so that no other machine can repeat it.
func (o Offer) possession(network proof.Hash, m Machine) []byte {
	return Statement("possession", network, o.Serial, m.Key)
}

// takesUnprovenOffers reports whether the network may still run, or go back to, a release that neither makes nor checks Possession.
func (r *Roster) takesUnprovenOffers() bool {
	release := r.Release
	either := append([]Program{release.Program}, release.Former[max(len(release.Former)-1, 0):]...)
	return release.Unfinished && slices.ContainsFunc(either, func(p Program) bool { return p.Protocol <= lastProtocolWithoutPossession })
}

// CheckOffer reports why the roster that follows r cannot take an offer.
func (r *Roster) CheckOffer(network proof.Hash, o Offer) error {
	switch m, listed := r.Machine(o.Machine); {
	case !listed:
		return fmt.Errorf("no machine named %q has joined", o.Machine)
	case o.Serial != m.Serial:
		return fmt.Errorf("the offer of %s: %w", m.Name, ErrOutdated)
	case !o.Key.Usable() || !m.Key.Verify(o.statement(network), o.Signature):
		return fmt.Errorf("%s did not sign that offer", m.Name)
	case r.knowsKey(o.Key):
		return fmt.Errorf("%s offers a key that has been used", m.Name)
	case !r.takesUnprovenOffers() && !o.Key.Verify(o.possession(network, m), o.Possession):
		return fmt.Errorf("the offer of %s: %w", m.Name, ErrUnproven)
	}
	return nil
}

// knowsKey reports whether a node or a machine has or had a key.
func (r *Roster) knowsKey(key proof.PublicKey) bool {
	return slices.ContainsFunc(r.Nodes, func(n Node) bool { return n.Had(key[:]) }) ||
		slices.ContainsFunc(r.Machines, func(m Machine) bool { return m.Key == key })
}

// Place returns n with an offer's key, and with the offering machine's site and a free slot of its ports. The
// offer must have passed CheckOffer in the roster before r, which is not yet shared. It is a pure function,
// so every seat gets the same answer. The caller lists the node, after Rekey if its name had a key, and before it
// places another. Several offers of one machine may go into one roster, and the others are then void.
func (r *Roster) Place(n Node, o Offer) (Node, error) {
	at := r.machineAt(o.Machine)
	if at < 0 {
		return n, fmt.Errorf("no machine named %q has joined", o.Machine)
	}
	m := &r.Machines[at]
	free := r.freeSlots(*m)
	switch {
	case !m.Takes(n.Role):
		return n, fmt.Errorf("%s runs only %s, so it cannot take %s", m.Name, strings.Join(m.Roles, " and "), n.Name)
	case len(free) == 0:
		return n, fmt.Errorf("%s has no ports left for %s in its range %v", m.Name, n.Name, m.Ports)
	}
	// A gateway gets the first slot that it can, so that its URL is known beforehand. The
	// others leave that one, and go round the rest, so that few get ports which are still closing.
	slot := free[0]
	if n.Role != Gateway && len(free) > 1 {
		slot = free[1+r.Version%uint64(len(free)-1)]
	}
	port := m.Ports.clientPort(slot)
	n.Key, n.On, n.Site, n.Address, n.Admin = o.Key[:], m.Name, m.Site, m.address(port+1), m.address(port+2)
	m.Serial = r.Version
	return n, nil
}

// Room is how many more nodes a machine has ports for.
func (r *Roster) Room(m Machine) int { return len(r.freeSlots(m)) }

// freeSlots goes by ports, as nodes that were there before the machine joined have theirs anywhere.
func (r *Roster) freeSlots(m Machine) (free []int) {
	taken := map[int]bool{}
	for _, n := range r.Servers() {
		if strings.EqualFold(n.Machine(), m.Host) {
			taken[portOf(n.Address)], taken[portOf(n.Admin)] = true, true
		}
	}
	for _, address := range r.Desired.Reserved {
		if strings.EqualFold(Node{Address: address}.Machine(), m.Host) {
			taken[portOf(address)] = true
		}
	}
	for slot := range m.Ports.Slots() {
		if port := m.Ports.clientPort(slot); !taken[port] && !taken[port+1] && !taken[port+2] {
			free = append(free, slot)
		}
	}
	return free
}

func portOf(address string) int {
	_, text, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(text)
	return port
}

// Lengths are checked apart, since a pattern that counts is slow to compile, and every command would wait for that.
var (
	machineName = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]*$`)
	hostName    = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)
)

// Check reports the first way in which a machine's entry is malformed.
func (m Machine) Check() error {
	runnable := func(role string) bool { return slices.Contains(roleNames[Certifier:Learner], role) }
	switch {
	case len(m.Name) > 63 || !machineName.MatchString(m.Name):
		return fmt.Errorf("%q is not a machine's name: use up to 63 of a-z, 0-9, '-', '_' and '.', starting with a letter or digit", m.Name)
	case net.ParseIP(m.Host) == nil && (len(m.Host) > 253 || !hostName.MatchString(m.Host)):
		return fmt.Errorf("%q is not a host's name or address", m.Host)
	case m.Ports.First < 1 || m.Ports.First > 65535 || m.Ports.Last < 1 || m.Ports.Last > 65535 || m.Ports.Slots() < 1 || m.Ports.Slots() > MaxSlots:
		return fmt.Errorf("the ports %v must be a range of %d to %d, from 1 to 65535", m.Ports, servicePorts+slotPorts, servicePorts+slotPorts*MaxSlots)
	case !m.Key.Usable():
		return errors.New("its key is not a usable one")
	case slices.ContainsFunc(m.Roles, func(role string) bool { return !runnable(role) }):
		return fmt.Errorf("its roles must be among %s", strings.Join(roleNames[Certifier:Learner], ", "))
	case m.Site != "":
		return CheckSiteName(m.Site)
	}
	return nil
}

// checkMachines is given the owner of each key that the nodes have or had.
func (r *Roster) checkMachines(keys map[string]string) error {
	if len(r.Machines) > MaxMachines {
		return fmt.Errorf("roster lists %d machines; the limit is %d", len(r.Machines), MaxMachines)
	}
	for i, m := range r.Machines {
		if err := m.Check(); err != nil {
			return fmt.Errorf("machine %q: %w", m.Name, err)
		}
		if other, used := keys[string(m.Key[:])]; used {
			return fmt.Errorf("machine %s has a key that %s has already used", m.Name, other)
		}
		keys[string(m.Key[:])] = m.Name
		for _, other := range r.Machines[:i] {
			if other.Name == m.Name {
				return fmt.Errorf("roster lists machine %s twice", m.Name)
			}
			if other.Ports.First <= m.Ports.Last && m.Ports.First <= other.Ports.Last && strings.EqualFold(other.Host, m.Host) {
				return fmt.Errorf("machines %s and %s would share ports on %s", other.Name, m.Name, m.Host)
			}
		}
	}
	for _, n := range r.Servers() {
		if m, listed := r.Machine(n.On); n.On != "" && (!listed || !strings.EqualFold(m.Host, n.Machine())) {
			return fmt.Errorf("%s is on machine %q, which the roster does not list at %s", n.Name, n.On, n.Machine())
		}
	}
	return nil
}
