package transport

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

var errOtherVersion = errors.New("it speaks another version of the protocol between nodes")

// protocol is the name that a node offers in the TLS handshake (ALPN). The
// handshake fails unless both ends give the same name.
func (t *Transport) protocol(version int) string {
	return fmt.Sprintf("keelstone/%d/%x", version, t.config.Network[:])
}

// anyVersion is a second name, which only some calls offer. By it nodes of any two versions can
// pass rosters, so that one which has missed an upgrade learns of it. Its framing must never change.
func (t *Transport) anyVersion() string { return fmt.Sprintf("keelstone/any/%x", t.config.Network[:]) }

// outlastsVersions reports whether a connection may use that name. A machine's service goes on through
// its nodes' upgrades, and all its messages are of every version.
func (t *Transport) outlastsVersions(peer roster.Node, lane wire.Lane) bool {
	self, _ := t.config.Roster().Peer(t.config.Name)
	return lane == exchangeLane || peer.Role == roster.MachineService || self.Role == roster.MachineService
}

// acrossVersions reports whether the two ends of a connection speak different versions.
func (t *Transport) acrossVersions(c *conn) bool {
	return c.tls.ConnectionState().NegotiatedProtocol == t.anyVersion()
}

// compareVersions returns errOtherVersion if a caller names this network, but not this version.
func (t *Transport) compareVersions(offered []string) error {
	if slices.Contains(offered, t.protocol(wire.Version)) {
		return nil
	}
	for _, name := range offered {
		var version int
		_, err := fmt.Sscanf(name, "keelstone/%d/", &version)
		if err == nil && name == t.protocol(version) {
			return fmt.Errorf("%w: %d, and this node %d; run one release on every node", errOtherVersion, version, wire.Version)
		}
	}
	return nil
}

// explainRefusal is the dialler's side of compareVersions. TLS tells a dialler
// only that the name was refused, and not which part of it.
func (t *Transport) explainRefusal(peer roster.Node, err error) error {
	alert, ok := errors.AsType[*net.OpError](err)
	if !ok || alert.Err.Error() != "tls: no application protocol" { // the alert's type is not exported
		return err
	}
	err = fmt.Errorf("%w than this node's %d, or is of another network; run one release on every node", errOtherVersion, wire.Version)
	rejected.WithLabelValues("version").Inc()
	t.complain("refused", "a peer refused this node", "peer", peer.Name, "error", err)
	return err
}
