package operator

import (
	"fmt"
	"net/url"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/sys/sudo"
)

// GatewayNamed returns the entry of a gateway that has not been removed.
func (h *Home) GatewayNamed(name string) (roster.Node, error) {
	n, ok := h.Roster.Node(name)
	if !ok || n.Role != roster.Gateway || n.Removed() || n.Index >= len(h.Network.Gateways) {
		return n, fmt.Errorf("%q is not a gateway of this network; `keelstone roster show` lists them", name)
	}
	return n, nil
}

// SetGatewayURL lists a gateway in the network file under the URL that clients know,
// such as its proxy's. Where it listens does not change.
func (h *Home) SetGatewayURL(name, public string) error {
	n, err := h.GatewayNamed(name)
	if err != nil {
		return err
	}
	network := *h.Network
	network.Gateways = slices.Clone(network.Gateways)
	network.Gateways[n.Index] = public
	return h.publishNetwork(&network, h.Roster)
}

// RenewGateway writes a new TLS certificate and key into a gateway's folder, for
// its host, its name in the network file, the names of the certificate that it
// replaces, and any further aliases. It returns those names.
func (h *Home) RenewGateway(name string, aliases []string) (roster.Node, []string, error) {
	n, err := h.GatewayNamed(name)
	if err != nil {
		return n, nil, err
	}
	if !h.Spread() {
		return n, nil, fmt.Errorf("%s binds to loopback, and has no certificate", name)
	}
	if err := h.checkKey(); err != nil { // the authority is replaced together with that key
		return n, nil, err
	}
	names, err := h.Certify(n, aliases)
	return n, names, err
}

// Certify is RenewGateway without its checks.
func (h *Home) Certify(n roster.Node, aliases []string) ([]string, error) {
	if h.IsStaged(n) { // the certificate would go to its predecessor, or stand in its folder's way
		return nil, fmt.Errorf("an interrupted change has yet to write the folder of %s: run `keelstone roster publish` first", n.Name)
	}
	public, err := url.Parse(h.Network.Gateways[n.Index])
	if err != nil {
		return nil, err
	}
	if err := sudo.MkdirAll(h.FolderOf(n), 0o700); err != nil { // it may have been moved to its machine
		return nil, err
	}
	names := slices.Concat([]string{public.Hostname(), setup.HostOf(n)}, setup.CertifiedNames(h.FolderOf(n)), aliases)
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	return names, setup.IssueCertificate(h.Folder, h.FolderOf(n), names)
}
