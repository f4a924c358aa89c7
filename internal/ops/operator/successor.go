package operator

import (
	"crypto/ed25519"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/proof"
)

// PlanSuccessor adds to the draft a node on host that takes old's name. It may be called for many nodes.
func (h *Home) PlanSuccessor(d *Draft, old roster.Node, host setup.Host) (err error) {
	n := old
	var key ed25519.PublicKey
	d.Provisioner.SkipBusyPorts(3)
	switch n.Role {
	case roster.Certifier:
		n.Instance, key = old.NextInstance(time.Now()), old.Key
	case roster.Gateway:
		if _, err := h.LoadPublic(); err != nil { // it is about to be edited
			return err
		}
		if d.ClientNames[n.Name] = host.ClientNames(); !d.HasJoined(host) {
			d.relocateGateway(old, host)
		}
	}
	n, err = d.List(n, key, host)
	d.Joining, d.Replaced = append(d.Joining, n), append(d.Replaced, old)
	return err
}

// relocateGateway gives a gateway its URL on host.
func (d *Draft) relocateGateway(n roster.Node, host setup.Host) {
	names := host.ClientNames()
	next := d.Provisioner.ClientURL(names[0])
	// With the same port, clients that have the old network file find it once its DNS name has followed.
	if port, own := d.ownClientPort(n); own {
		next = next[:strings.LastIndex(next, ":")+1] + strconv.Itoa(port)
	}
	d.Network.Gateways = slices.Clone(d.Network.Gateways)
	d.Network.Gateways[n.Index], d.ClientNames[n.Name] = next, names
}

// ClientPort returns the port in a gateway's URL.
func (d *Draft) ClientPort(gateway roster.Node) int {
	_, address, _ := strings.Cut(d.Network.Gateways[gateway.Index], "://")
	return setup.PortOf(address)
}

// ownClientPort returns that, and whether the gateway can listen there. A proxy's may be privileged, or shared.
func (d *Draft) ownClientPort(gateway roster.Node) (port int, own bool) {
	port = d.ClientPort(gateway)
	taken := slices.ContainsFunc(d.Roster.Servers(), func(n roster.Node) bool {
		return port == setup.PortOf(n.Address) || port == setup.PortOf(n.Admin) || n.Role == roster.Gateway && n.Name != gateway.Name && port == d.ClientPort(n)
	})
	return port, !taken && port >= firstUserPort && port < setup.PortOf(gateway.Address) // higher ones are still to be given out
}

const firstUserPort = 1024

// carryKeys copies each moving certifier's key into its new folder under root, if its old folder lies here and has it.
func (h *Home) carryKeys(d *Draft, root string) error {
	for i, old := range d.Replaced {
		if old.Role != roster.Certifier || old.On != "" || d.Joining[i].On != "" {
			continue
		}
		key, err := config.ReadSigner(filepath.Join(h.FolderOf(old), config.KeyFile))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			h.Say(err.Error()) // its operator can still supply it
		}
		if err != nil || config.PublicKey(key) != proof.PublicKey(old.Key) {
			continue
		}
		if err := config.WriteSigner(filepath.Join(root, d.Provisioner.Path(d.Joining[i]), config.KeyFile), key); err != nil {
			return err
		}
	}
	return nil
}
