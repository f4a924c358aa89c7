package operator

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/gossip"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/ops/joining"
	"keelstone.example/keelstone/internal/ops/setup"
)

// machinePatience is how long a machine's service may take to answer, or to act on a roster that it has been shown.
const machinePatience = 5 * time.Second

// JoinedAs finds the machine that has joined under a name, or as the only one with that host.
func JoinedAs(r *roster.Roster, name string) (roster.Machine, bool) {
	if m, ok := r.Machine(strings.ToLower(name)); ok {
		return m, true
	}
	same := slices.DeleteFunc(slices.Clone(r.Machines), func(m roster.Machine) bool { return !strings.EqualFold(m.Host, name) })
	if len(same) != 1 || name == "127.0.0.1" { // which on a local network is also the host of the other nodes
		return roster.Machine{}, false
	}
	return same[0], true
}

// CheckHost is CheckHosts for --host, which on any network may name a machine that has joined.
func (h *Home) CheckHost(host setup.Host) error {
	if _, joined := JoinedAs(h.Roster, host.Name); joined {
		return nil
	}
	return h.CheckHosts(host.Name != "", "--host")
}

// ask sends a machine's service a message, and returns its answer.
func ask[T any](ctx context.Context, c *Caller, m roster.Machine, question any) (*T, error) {
	answers, err := c.Consult(ctx, m.Service(), question)
	for _, answer := range answers {
		if wanted, ok := answer.(*T); ok {
			return wanted, nil
		}
	}
	return nil, fmt.Errorf("the service of %s does not answer at %s: %w", m.Name, m.Service().Address, cmp.Or(err, errors.New("it is still starting")))
}

// AskMachine shows a machine the folder's entry, and returns its report on that one or a later.
func (c *Caller) AskMachine(ctx context.Context, m roster.Machine) (*wire.MachineReport, error) {
	ctx, cancel := context.WithTimeout(ctx, machinePatience)
	defer cancel()
	for shown := false; ; shown = true {
		report, err := ask[wire.MachineReport](ctx, c, m, &wire.MachineQuery{})
		if err == nil && len(report.Offers) > 0 && errors.Is(c.folder.Roster.CheckOffer(c.folder.Network.ID, report.Offers[0]), roster.ErrUnproven) {
			report.Offers, report.Problems = nil, append(report.Problems, "it takes no new node until its service is restarted on the network's program, as its offers do not prove that it has their keys")
		}
		if err != nil || report.Version >= c.folder.Roster.Version {
			return report, err
		}
		if !shown {
			_, _ = gossip.Call(ctx, c.transport, m.Service(), &c.folder.View.Chain) // its next report tells
		}
		select {
		case <-time.After(firstPause):
		case <-ctx.Done():
			return report, nil
		}
	}
}

// AskMachines is AskMachine for all that have joined, at once. Each has a report or an error.
func (c *Caller) AskMachines(ctx context.Context) ([]*wire.MachineReport, []error) {
	machines := c.folder.Roster.Machines
	reports, errs := make([]*wire.MachineReport, len(machines)), make([]error, len(machines))
	var calls sync.WaitGroup
	for i, m := range machines {
		calls.Go(func() { reports[i], errs[i] = c.AskMachine(ctx, m) })
	}
	calls.Wait()
	return reports, errs
}

// PlaceOn lists n in a draft on a machine that has joined, and returns its entry. It gets a key that the machine
// offers, unless its own operator holds one. A gateway is also given its URL, and its machine a certificate and the tokens.
// Such a node needs no folder from here.
func (o *Operator) PlaceOn(ctx context.Context, d *Draft, n roster.Node, m roster.Machine, key ed25519.PublicKey) (roster.Node, error) {
	report, err := o.AskMachine(ctx, m)
	if err != nil {
		return n, err
	}
	at := slices.IndexFunc(report.Offers, func(offer roster.Offer) bool {
		_, used := d.Roster.ByKey(offer.Key[:])
		return !used && offer.Machine == m.Name && o.Roster.CheckOffer(o.Network.ID, offer) == nil
	})
	if at < 0 {
		return n, fmt.Errorf("%s offers no place for %s: %.500s", m.Name, n.Name, cmp.Or(strings.Join(report.Problems, "; "), "its ports are taken, or the roster has just changed"))
	}
	offer := report.Offers[at]
	if key != nil {
		offer.Key = [32]byte(key)
	}
	if holder, _ := d.Roster.Node(n.Name); len(holder.Key) > 0 && !holder.Key.Equal(ed25519.PublicKey(offer.Key[:])) {
		n = *d.Roster.Rekey(n.Name, offer.Key[:])
	}
	if n, err = d.Roster.Place(n, offer); err != nil {
		return n, err
	}
	d.Roster.Put(n)
	if n.Role != roster.Gateway {
		return n, nil
	}
	aliases := slices.DeleteFunc(slices.Clone(d.ClientNames[n.Name]), func(name string) bool { return name == "" || name == m.Name || name == m.Host })
	names, err := o.equip(ctx, m, aliases, false)
	if err != nil {
		return n, err
	}
	d.Network.Gateways = slices.Clone(d.Network.Gateways)
	if n.Index == len(d.Network.Gateways) {
		d.Network.Gateways = append(d.Network.Gateways, "")
	}
	d.Network.Gateways[n.Index] = d.Provisioner.GatewayURL(names[0], n)
	return n, nil
}

// equip sends a machine the tokens, and a certificate if it lacks one for these names or renew is set. It returns the names, best first.
func (o *Operator) equip(ctx context.Context, m roster.Machine, aliases []string, renew bool) ([]string, error) {
	tokens, _, err := o.tokensToSend(ctx)
	if err != nil {
		return nil, err
	}
	stock, err := o.supply(ctx, m, tokens.Supply())
	if err != nil {
		return nil, err
	}
	// The machine's word counts for no name that it has not been given here, or it could pass for any gateway.
	had := setup.NamesCertified(o.Folder, []byte(stock.Certificate), stock.TLSKey)
	var names []string
	for _, name := range slices.Concat(aliases, o.clientNamesOf(m), []string{m.Host}, had) {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	if !o.Spread() || !renew && len(names) == len(had) {
		return names, nil
	}
	certificate, err := setup.CertifyMachine(o.Folder, stock.TLSKey, names)
	if err == nil {
		_, err = o.supply(ctx, m, &wire.MachineSupply{Has: tokens.Supply().Has, Certificate: string(certificate), Authority: o.Network.CA})
	}
	return names, err
}

// clientNamesOf lists the hosts in the URLs of a machine's gateways.
func (h *Home) clientNamesOf(m roster.Machine) (names []string) {
	for _, n := range h.Roster.NodesOn(m.Name) {
		if n.Role == roster.Gateway && n.Index < len(h.Network.Gateways) {
			if public, err := url.Parse(h.Network.Gateways[n.Index]); err == nil && public.Hostname() != "" {
				names = append(names, public.Hostname())
			}
		}
	}
	return names
}

func (c *Caller) supply(ctx context.Context, m roster.Machine, supply *wire.MachineSupply) (*wire.MachineStock, error) {
	stock, err := ask[wire.MachineStock](ctx, c, m, supply)
	if err == nil && stock.Problem != "" {
		err = fmt.Errorf("%s cannot store what it was sent: %.500s", m.Name, stock.Problem)
	}
	return stock, err
}

// RenewOnMachine sends a new certificate to the machine of a gateway that is On one, and returns its names.
func (o *Operator) RenewOnMachine(ctx context.Context, n roster.Node, aliases []string) ([]string, error) {
	m, _ := o.Roster.Machine(n.On)
	if _, err := o.AskMachine(ctx, m); err != nil {
		return nil, err
	}
	return o.equip(ctx, m, aliases, true)
}

// InvitationPath is where the invitation for machines is.
func (h *Home) InvitationPath() string { return filepath.Join(h.Root, joining.InvitationFile) }

// WriteInvitation writes one to the network as the folder now knows it.
func (h *Home) WriteInvitation() error {
	invitation := joining.Invite(h.Folder, setup.NewProvisioner(h.Folder).Public())
	if old, err := joining.ReadInvitation(h.InvitationPath()); err == nil && len(h.Trust.FormerKeys) == 0 {
		invitation.Certificates = old.Certificates // of a machine that has yet to start
	}
	return config.WriteJSON(h.InvitationPath(), invitation)
}

// TendMachines ends a command that may have changed the roster. It brings the invitation up to date, and
// sends the machines that run gateways the list of those, and the tokens under the operator's present key.
func (o *Operator) TendMachines(ctx context.Context) error {
	if len(o.Roster.Machines) == 0 || o.checkKey() != nil {
		return nil
	}
	if len(gatewayMachines(o.Roster)) > 0 && ctx.Err() == nil {
		tokens, machines, err := o.tokensToSend(ctx)
		if err != nil {
			o.Say(err.Error())
		}
		supply := tokens.Supply()
		supply.Gateways = setup.URLsInUse(o.Network, o.Roster)
		o.supplyAll(ctx, machines, supply)
	}
	return o.WriteInvitation()
}

func gatewayMachines(r *roster.Roster) []roster.Machine {
	return slices.DeleteFunc(slices.Clone(r.Machines), func(m roster.Machine) bool {
		return !slices.ContainsFunc(r.ServingGateways(), func(n roster.Node) bool { return n.On == m.Name })
	})
}

// supplyAll returns what each machine has afterwards, or nil for one that did not answer.
func (c *Caller) supplyAll(ctx context.Context, machines []roster.Machine, supply *wire.MachineSupply) []*wire.MachineStock {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 6*machinePatience)
	defer cancel()
	stocks := make([]*wire.MachineStock, len(machines))
	var calls sync.WaitGroup
	for i, m := range machines {
		calls.Go(func() {
			stocks[i], _ = ask[wire.MachineStock](ctx, c, m, supply)
		})
	}
	calls.Wait()
	return stocks
}
