package setup

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/joining"
)

const (
	// MaxSpares bounds the spare machines of a local network, each of which has room for spareSlots nodes.
	MaxSpares  = 32
	spareSlots = 8
)

// Joined returns the roster's entry for a host whose line came from `keelstone join`. The operator has the last word on its site.
func (h Host) Joined() roster.Machine {
	m := h.Line.Machine
	m.Site = h.Site
	return m
}

// GatewayURL is where clients reach a gateway in a slot of a machine, if they know that by this name.
func (p *Provisioner) GatewayURL(name string, gateway roster.Node) string {
	return p.url(name, PortOf(gateway.Address)-1)
}

// placeOnMachine gives n the next key from the line of a machine that has joined.
func (b *builder) placeOnMachine(n *roster.Node, host Host) (err error) {
	r, keys := b.provisioner.Operator.Roster, host.Line.Keys
	taken := len(r.NodesOn(host.Line.Machine.Name))
	switch {
	case len(keys) == 0:
		return fmt.Errorf("%s already belongs to a network: run `keelstone join` there with an empty --dir", host.Name)
	case taken >= len(keys):
		return fmt.Errorf("%s has ports for only %d nodes: list more machines, or have it join with a wider --ports", host.Name, len(keys))
	}
	*n, err = r.Place(*n, roster.Offer{Machine: host.Line.Machine.Name, Key: keys[taken]})
	r.Put(*n)
	return err
}

// addSpares makes the folders of a local network's spare machines, and lists them.
func (b *builder) addSpares(chooseFreePorts bool) (err error) {
	for i := range b.Spares {
		ports := roster.PortsFor(b.provisioner.nextPort, spareSlots)
		if chooseFreePorts {
			if ports.First, err = FreePorts(ports.Last + 1 - ports.First); err != nil {
				return err
			}
			ports = roster.PortsFor(ports.First, spareSlots)
		}
		b.provisioner.nextPort = ports.Last + 1
		spec := joining.Spec{Name: fmt.Sprint("spare-", i), Host: loopback, Ports: ports, KeepRetired: joining.DefaultKeepRetired}
		if len(b.Sites) > 0 {
			spec.Site = b.Sites[i%len(b.Sites)]
		}
		spare, err := joining.Create(filepath.Join(b.scratch, spec.Name), spec)
		if err != nil {
			return err
		}
		b.spares = append(b.spares, spare)
		b.provisioner.Operator.Roster.AddMachine(spare.Machine())
	}
	return nil
}

// invite writes the new network's invitation, with a certificate for each machine that runs a gateway. The spares accept it here.
func (b *builder) invite() error {
	operator := b.provisioner.Operator
	invitation := joining.Invite(operator, b.provisioner.Public())
	invitation.Certificates = map[string]string{}
	for _, n := range operator.Roster.Gateways() {
		if host := b.hosts[n.Name]; n.On != "" {
			certificate, err := CertifyMachine(operator, host.Line.TLSKey, host.ClientNames())
			if err != nil {
				return err
			}
			invitation.Certificates[n.On] = string(certificate)
		}
	}
	err := config.WriteJSON(filepath.Join(b.scratch, joining.InvitationFile), invitation)
	for _, spare := range b.spares {
		err = errors.Join(err, spare.Accept(invitation))
	}
	return err
}

// isForMachines reports whether a file in the scratch folder is one that machines which have joined need.
func isForMachines(name string) bool {
	var shard uint16
	_, err := fmt.Sscanf(name, "genesis-%d", &shard)
	return name == joining.InvitationFile || err == nil && name == joining.ShareFile(shard)
}

// madeSeats reports whether the keys of all the certifiers and checkers were made here.
func (b *builder) madeSeats() bool {
	return b.Committee == nil && !slices.ContainsFunc(b.provisioner.Operator.Roster.Attesters(), func(n roster.Node) bool { return n.On != "" })
}

// FolderFor returns what a node's folder is to hold, but for its place. model is the operator's folder or a machine's.
func FolderFor(model *config.Folder, n roster.Node, clientPort int) *config.Folder {
	listenOn := loopback
	if NewProvisioner(model).Spread() {
		listenOn = ""
	}
	f := *model
	f.Name, f.PublicKey = n.Name, [32]byte(n.Key)
	f.Listen, f.AdminListen = address(listenOn, PortOf(n.Address)), address(f.AdminOn.Host(HostOf(n)), PortOf(n.Admin))
	f.AdminOn, f.Instance = "", n.Instance
	if n.Role == roster.Gateway {
		f.ClientListen = address(listenOn, clientPort)
	} else {
		f.TrustedProxies, f.Capacity = nil, 0
	}
	if !n.Role.HoldsShard() {
		f.Settings = config.Settings{LogLevel: f.LogLevel}
	}
	return &f
}
