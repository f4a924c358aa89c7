package changes

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/setup"
)

// AddGateway adds a gateway on host, which is zero on a local network, lists it
// in the network file, and waits until it is ready.
func AddGateway(ctx context.Context, o *operator.Operator, host setup.Host) (roster.Node, error) {
	if err := o.CheckHost(host); err != nil {
		return roster.Node{}, err
	}
	change, err := o.Begin(ctx, fmt.Sprint("add a gateway on ", host.ClientNames()), func(d *operator.Draft, _ *operator.Survey) error {
		return planGateway(ctx, o, d, host)
	})
	if err != nil {
		return roster.Node{}, err
	}
	n := change.Joining[0]
	err = o.Await(ctx, n.Name+" to start", func(s *operator.Survey) bool { return s.Ready[n.Name] })
	return n, err
}

func planGateway(ctx context.Context, o *operator.Operator, d *operator.Draft, host setup.Host) error {
	number := len(d.Roster.Gateways())
	if len(d.Network.Gateways) > number {
		return fmt.Errorf("%s lists %d gateways and the roster only %d: copy the newest %s beside it",
			o.Path(config.NetworkFile), len(d.Network.Gateways), number, config.RosterFile)
	}
	public, err := o.LoadPublic()
	if err != nil {
		return err
	}
	if public.CA != o.Network.CA {
		o.Say(fmt.Sprintf("the ca in %s was edited, and stays so: give the new gateway a %s and %s that clients trust",
			o.PublicPath(), config.TLSCertFile, config.TLSKeyFile))
	}
	d.Joining, d.ClientNames[roster.GatewayName(number)] = []roster.Node{roster.NewNode(roster.Gateway, 0, number)}, host.ClientNames()
	if m, joined := operator.JoinedAs(d.Roster, host.Name); joined {
		d.Joining[0], err = o.PlaceOn(ctx, d, d.Joining[0], m, nil)
		return err
	}
	d.Provisioner.SkipBusyPorts(3)
	d.Network.Gateways = append(slices.Clone(d.Network.Gateways), d.Provisioner.ClientURL(host.ClientNames()[0]))
	return d.Enlist([]setup.Host{host})
}

// RemoveGateway shuts a gateway's key out, and takes its URL out of the network
// file. The gateway need not be running. Its name is never used again.
func RemoveGateway(ctx context.Context, o *operator.Operator, name string) error {
	return remove(ctx, o, name, func(old roster.Node, s *operator.Survey) error {
		if old.Removed() {
			return errDone
		}
		if _, err := o.GatewayNamed(name); err != nil {
			return err
		}
		others := roster.Except(o.Roster.ServingGateways(), name)
		if !slices.ContainsFunc(others, func(n roster.Node) bool { return s.Current[n.Name] }) {
			return errors.New("no other gateway is running: start or add one first")
		}
		if _, err := o.LoadPublic(); err != nil {
			return err
		}
		explainRemoval(o, old, others)
		return nil
	})
}

// explainRemoval says what removing a gateway cannot do by itself.
func explainRemoval(o *operator.Operator, gateway roster.Node, others []roster.Node) {
	if !o.Spread() {
		return
	}
	o.Say(fmt.Sprintf("give clients %s, and copy it over the other machines' and gateways' files", o.PublicPath()))
	names := setup.CertifiedNames(o.FolderOf(gateway))
	for _, other := range others {
		public, err := url.Parse(o.Network.Gateways[other.Index])
		if err == nil && slices.Contains(names, public.Hostname()) {
			o.Say(fmt.Sprintf("its certificate also names %s, which clients still use: if it may be stolen, run `keelstone operator rotate`", public.Hostname()))
			return
		}
	}
}
