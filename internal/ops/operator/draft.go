package operator

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"path/filepath"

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

	survey *Survey // that it was planned on
}

// NewDraft starts a change from a copy of the Wanted roster. request is as in Change.
func (h *Home) NewDraft(request string) *Draft {
	folder, network := *h.Folder, *h.Network
	folder.Network = &network
	provisioner := setup.NewProvisioner(&folder)
	wanted := h.Wanted()
	provisioner.Reserve(append(h.mayReturn(), wanted.Nodes...))
	return &Draft{
		Change: Change{Version: config.Version, Request: request}, Roster: wanted.Next(), Network: &network,
		Provisioner: provisioner, ClientNames: map[string][]string{},
	}
}

// Enlist gives the joining nodes, whose names are new, their keys and addresses.
func (d *Draft) Enlist(hosts []setup.Host) (err error) {
	var placed map[string]setup.Host
	if !d.Provisioner.Spread() && (hosts == nil || hosts[0].Site == "") {
		hosts = setup.LocalHosts(d.Roster.Sites())
	}
	if hosts != nil {
		placed, err = setup.Place(d.Joining, d.Roster.Servers(), hosts)
		if err != nil {
			return err
		}
	}
	d.Provisioner.SkipBusyPorts(2 * len(d.Joining))
	for i := range d.Joining {
		n := &d.Joining[i]
		n.Key = d.Provisioner.NewKey(n.Name)
		if err := d.Provisioner.Locate(n, placed[n.Name]); err != nil {
			return err
		}
	}
	d.Roster.Nodes = append(d.Roster.Nodes, d.Joining...)
	return nil
}

// Replace gives old's name to a node with a new key and new ports on host.
func (d *Draft) Replace(old roster.Node, key ed25519.PublicKey, host setup.Host) error {
	n := d.Roster.Rekey(old.Name, key)
	d.Provisioner.SkipBusyPorts(2)
	err := d.Provisioner.Locate(n, host)
	d.Joining, d.Leaving = []roster.Node{*n}, &old
	return err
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
	return setup.CheckSites(o.Wanted(), d.Roster, o.AllowFragile)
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
