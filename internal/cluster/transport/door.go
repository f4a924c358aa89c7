package transport

import (
	"net"
	"net/netip"
	"sync"

	"keelstone.example/keelstone/internal/cluster/transport/lobby"
)

// Bounds on the connections that have not yet shown a key, in each of two lobbies.
const (
	maxHandshakes       = 512
	handshakesPerSecond = 1000 // about a quarter of a core
	// maxHandshakeBytes is four times what either end sends.
	maxHandshakeBytes = 8 << 10
)

// door decides where a connection waits until it has shown a key.
//
// A lobby is fair among hosts, which is not enough against strangers with
// thousands of them. So the hosts at which a peer has proved its key, on our
// connection or on its own, have a lobby to themselves.
type door struct {
	familiar, strangers *lobby.Lobby

	mu      sync.Mutex
	hostOf  map[string]netip.Addr // one for each name, so a liar cannot add more
	peersAt map[netip.Addr]int
}

func newDoor() *door {
	return &door{
		familiar:  lobby.New(maxHandshakes, handshakesPerSecond),
		strangers: lobby.New(maxHandshakes, handshakesPerSecond),
		hostOf:    map[string]netip.Addr{},
		peersAt:   map[netip.Addr]int{},
	}
}

func (d *door) enter(raw net.Conn) *lobby.Guest {
	d.mu.Lock()
	familiar := d.peersAt[lobby.Host(raw.RemoteAddr())] > 0
	d.mu.Unlock()
	if familiar {
		return d.familiar.Enter(raw)
	}
	return d.strangers.Enter(raw)
}

// recognise notes that the named peer has proved its key on raw.
func (d *door) recognise(peer string, raw net.Conn) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if before, known := d.hostOf[peer]; known {
		d.peersAt[before]--
		if d.peersAt[before] == 0 {
			delete(d.peersAt, before)
		}
	}
	host := lobby.Host(raw.RemoteAddr())
	d.hostOf[peer] = host
	d.peersAt[host]++
}
