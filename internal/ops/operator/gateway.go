package operator

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/sys/sudo"
)

// AddGateway adds a gateway on host, which is zero on a local network, lists it
// in the network file, and waits until it is ready.
func (o *Operator) AddGateway(ctx context.Context, host setup.Host) (roster.Node, error) {
	if err := o.checkHosts(host.Name != "", "--host"); err != nil {
		return roster.Node{}, err
	}
	change, err := o.begin(ctx, fmt.Sprint("add a gateway on ", host.ClientNames()), func(d *draft, _ *Survey) error {
		return o.planGateway(d, host)
	})
	if err != nil {
		return roster.Node{}, err
	}
	n := change.Joining[0]
	err = o.await(ctx, n.Name+" to start", func(s *Survey) bool { return s.Ready[n.Name] })
	return n, err
}

func (o *Operator) planGateway(d *draft, host setup.Host) error {
	number := len(d.roster.Gateways())
	if len(d.network.Gateways) > number {
		return fmt.Errorf("%s lists %d gateways and the roster only %d: copy the newest %s beside it",
			o.Path(config.NetworkFile), len(d.network.Gateways), number, config.RosterFile)
	}
	public, err := o.loadPublic()
	if err != nil {
		return err
	}
	if public.CA != o.Network.CA {
		o.Say(fmt.Sprintf("the ca in %s was edited, and stays so: give the new gateway a %s and %s that clients trust",
			o.publicPath(), config.TLSCertFile, config.TLSKeyFile))
	}
	d.Joining, d.clientNames = []roster.Node{roster.NewNode(roster.Gateway, 0, number)}, host.ClientNames()
	d.site.SkipBusyPorts(3)
	d.network.Gateways = append(slices.Clone(d.network.Gateways), d.site.ClientURL(d.clientNames[0]))
	return d.enlist([]setup.Host{host})
}

// RemoveGateway shuts a gateway's key out, and takes its URL out of the network
// file. The gateway need not be running. Its name is never used again.
func (o *Operator) RemoveGateway(ctx context.Context, name string) error {
	return o.remove(ctx, name, func(old roster.Node, s *Survey) error {
		if old.Removed() {
			return errDone
		}
		if _, err := o.gatewayNamed(name); err != nil {
			return err
		}
		others := roster.Except(o.Roster.ServingGateways(), name)
		if !slices.ContainsFunc(others, func(n roster.Node) bool { return s.Current[n.Name] }) {
			return errors.New("no other gateway is running: start or add one first")
		}
		if _, err := o.loadPublic(); err != nil {
			return err
		}
		o.explainRemoval(old, others)
		return nil
	})
}

// explainRemoval says what removing a gateway cannot do by itself.
func (o *Operator) explainRemoval(gateway roster.Node, others []roster.Node) {
	if !o.Spread() {
		return
	}
	o.Say(fmt.Sprintf("give clients %s, and copy it over the other machines' and gateways' files", o.publicPath()))
	names := setup.CertifiedNames(o.FolderOf(gateway))
	for _, other := range others {
		public, err := url.Parse(o.Network.Gateways[other.Index])
		if err == nil && slices.Contains(names, public.Hostname()) {
			o.Say(fmt.Sprintf("its certificate also names %s, which clients still use: if it may be stolen, run `keelstone operator rotate`", public.Hostname()))
			return
		}
	}
}

func (o *Operator) gatewayNamed(name string) (roster.Node, error) {
	n, ok := o.Roster.Node(name)
	if !ok || n.Role != roster.Gateway || n.Removed() || n.Index >= len(o.Network.Gateways) {
		return n, fmt.Errorf("%q is not a gateway of this network; `keelstone roster show` lists them", name)
	}
	return n, nil
}

// SetGatewayURL lists a gateway in the network file under the URL that clients know,
// such as its proxy's. Where it listens does not change.
func (o *Operator) SetGatewayURL(name, public string) error {
	n, err := o.gatewayNamed(name)
	if err != nil {
		return err
	}
	network := *o.Network
	network.Gateways = slices.Clone(network.Gateways)
	network.Gateways[n.Index] = public
	return o.publishNetwork(&network, o.Roster)
}

// RenewGateway writes a new TLS certificate and key into a gateway's folder, for
// its host, its name in the network file, the names of the certificate that it
// replaces, and any further aliases. It returns those names.
func (o *Operator) RenewGateway(name string, aliases []string) (roster.Node, []string, error) {
	n, err := o.gatewayNamed(name)
	if err != nil {
		return n, nil, err
	}
	if !o.Spread() {
		return n, nil, fmt.Errorf("%s binds to loopback, and has no certificate", name)
	}
	if err := o.checkKey(); err != nil { // the authority is replaced together with that key
		return n, nil, err
	}
	names, err := o.certify(n, aliases)
	return n, names, err
}

func (o *Operator) certify(n roster.Node, aliases []string) ([]string, error) {
	public, err := url.Parse(o.Network.Gateways[n.Index])
	if err != nil {
		return nil, err
	}
	if err := sudo.MkdirAll(o.FolderOf(n), 0o700); err != nil { // it may have been moved to its machine
		return nil, err
	}
	names := slices.Concat([]string{public.Hostname(), setup.HostOf(n)}, setup.CertifiedNames(o.FolderOf(n)), aliases)
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	return names, setup.IssueCertificate(o.Folder, o.FolderOf(n), names)
}
