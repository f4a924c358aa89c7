package operator

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// Draft is a change that is still being planned.
type Draft struct {
	Change
	Roster      *roster.Roster
	Network     *proof.Network
	Provisioner *setup.Provisioner
	ClientNames map[string][]string // of joining gateways, by name
	Data        map[string]string   // folders that become joining nodes' data, by name

	placeOn func(roster.Node, roster.Machine, ed25519.PublicKey) (roster.Node, error) // see Operator.PlaceOn
	signed  []byte                                                                    // by Commit
}

// NewDraft starts a change from a copy of the Wanted roster. request is as in Change.
// ctx bounds its calls to machines.
func (o *Operator) NewDraft(ctx context.Context, request string) *Draft {
	folder, network := *o.Folder, *o.Network
	folder.Network = &network
	provisioner := setup.NewProvisioner(&folder)
	wanted := o.Wanted()
	provisioner.Reserve(append(o.mayReturn(), wanted.Nodes...))
	d := &Draft{
		Change: Change{Version: config.Version, Request: request}, Roster: wanted.Next(), Network: &network,
		Provisioner: provisioner, ClientNames: map[string][]string{},
	}
	d.placeOn = func(n roster.Node, m roster.Machine, key ed25519.PublicKey) (roster.Node, error) {
		return o.PlaceOn(ctx, d, n, m, key)
	}
	return d
}

// Enlist places the joining nodes, whose names are new, and lists them.
func (d *Draft) Enlist(hosts []setup.Host) (err error) {
	var placed map[string]setup.Host
	if !d.Provisioner.Spread() && (hosts == nil || hosts[0].Site == "" && !d.HasJoined(hosts[0])) {
		hosts = setup.LocalHosts(d.Roster.Sites())
	}
	if hosts != nil {
		if placed, err = d.Place(d.Joining, hosts); err != nil {
			return err
		}
	}
	d.Provisioner.SkipBusyPorts(2 * len(d.Joining))
	for i, n := range d.Joining {
		if d.Joining[i], err = d.List(n, nil, placed[n.Name]); err != nil {
			return err
		}
	}
	return nil
}

// Place chooses hosts for some nodes, which are new or leave where they are. A learner is placed as the replica that it will be.
func (d *Draft) Place(nodes []roster.Node, hosts []setup.Host) (map[string]setup.Host, error) {
	hosts, final, running := slices.Clone(hosts), slices.Clone(nodes), d.Roster.Settled().Servers()
	for i, h := range hosts {
		if m, joined := JoinedAs(d.Roster, h.Name); joined {
			hosts[i].Site = m.Site
		}
	}
	for i, n := range nodes {
		if n.Role == roster.Learner {
			final[i] = roster.NewNode(roster.Aggregator, n.Shard, n.Index)
		}
		running = roster.Except(running, final[i].Name)
	}
	placed, err := setup.Place(final, running, hosts)
	for i := 0; err == nil && i < len(nodes); i++ {
		placed[nodes[i].Name] = placed[final[i].Name]
	}
	return placed, err
}

// HasJoined reports whether a host is a machine that has joined.
func (d *Draft) HasJoined(host setup.Host) bool {
	_, joined := JoinedAs(d.Roster, host.Name)
	return joined
}

// List lists n on host with new ports, and returns its entry. Unless its own operator holds a key, it gets
// a new one: from its machine if that has joined, and otherwise from here, for a folder that is to be copied.
func (d *Draft) List(n roster.Node, key ed25519.PublicKey, host setup.Host) (roster.Node, error) {
	holder, _ := d.Roster.Node(n.Name)
	n.Closing, n.FormerKeys, n.ForgottenKeys = false, holder.FormerKeys, holder.ForgottenKeys
	if m, joined := JoinedAs(d.Roster, host.Name); joined {
		if n.Role.HoldsShard() && d.Roster.Drains(m.Name) {
			return n, fmt.Errorf("%s is being drained", m.Name)
		}
		return d.placeOn(n, m, key)
	}
	if key == nil {
		key = d.Provisioner.NewKey(n.Name)
	}
	if len(holder.Key) > 0 && !holder.Key.Equal(key) {
		n = *d.Roster.Rekey(n.Name, key)
	}
	n.Key = key
	err := d.Provisioner.Locate(&n, host)
	d.Roster.Put(n)
	return n, err
}

// Replace gives old's name at once to a node on host. key is as for List.
func (d *Draft) Replace(old roster.Node, key ed25519.PublicKey, host setup.Host) error {
	d.Provisioner.SkipBusyPorts(2)
	n, err := d.List(old, key, host)
	d.Joining, d.Leaving = []roster.Node{n}, &old
	return err
}

// Succeed asks that a replica be succeeded on host, and lists the learner, which it returns.
func (d *Draft) Succeed(old roster.Node, host setup.Host) (roster.Node, error) {
	learner := roster.NewNode(roster.Learner, old.Shard, old.Index)
	learner.Site = old.Site
	d.Drop(old.Shard, old.Index)
	d.Provisioner.SkipBusyPorts(2)
	learner, err := d.List(learner, nil, host)
	d.Roster.Depart(old, learner.Home())
	d.Joining = append(d.Joining, learner)
	return learner, err
}

// Drop takes out the learner for a place, if there is one.
func (d *Draft) Drop(shard uint16, index int) {
	if learner, listed := d.Roster.Learner(shard, index); listed {
		d.Dropped = append(d.Dropped, learner)
		d.Roster.DropLearnerOf(shard, index)
	}
}

// writeFolder writes a joining node's folder under root.
func (d *Draft) writeFolder(root string, n roster.Node) error {
	err := d.Provisioner.Write(root, n, d.ClientNames[n.Name])
	if err != nil || d.Data[n.Name] == "" {
		return err
	}
	data := filepath.Join(root, d.Provisioner.Path(n), config.DataDir)
	return errors.Join(sudo.Remove(data), config.Rename(d.Data[n.Name], data))
}

// CheckSites refuses a draft that makes anything depend on one site, unless that is
// allowed. A rotation is taking the network back from a thief, which no layout may hold up.
func (o *Operator) CheckSites(d *Draft) error {
	if o.Rotating {
		return nil
	}
	return setup.CheckSites(o.Wanted().Settled(), d.Roster.Settled(), o.AllowFragile)
}

// CheckHosts requires that machines are named exactly when the network has many.
func (h *Home) CheckHosts(given bool, flag string) error {
	switch {
	case given && !h.Spread():
		return fmt.Errorf("this network binds to loopback, so it cannot use %s: only one made with `init --hosts` can", flag)
	case !given && h.Spread():
		return fmt.Errorf("this network runs on many machines: say where with %s", flag)
	}
	return nil
}
