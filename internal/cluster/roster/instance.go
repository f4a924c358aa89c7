package roster

import (
	"crypto/ed25519"
	"time"

	"keelstone.example/keelstone/proof"
)

// A certifier may move to another machine and keep its key, so its key alone does not tell it from the process
// that it left behind. Its Instance does. Other nodes get a new key when they move, and their Instance is zero.

// Move names the instance that a certifier became by moving.
type Move struct {
	Seat     int             `json:"seat"`
	Key      proof.PublicKey `json:"key"`
	Instance uint64          `json:"instance"`
}

// Move returns a certifier's latest move.
func (n Node) Move() Move { return Move{n.Index, proof.PublicKey(n.Key), n.Instance} }

// Succeeds reports whether n is a later holder of old's name: it has old's key as a former one, or has moved with it.
func (n Node) Succeeds(old Node) bool {
	return n.Had(old.Key) && (!n.Key.Equal(old.Key) || n.Instance > old.Instance)
}

// ListsInstance reports whether a process with this key and instance is the named node.
func (r *Roster) ListsInstance(name string, key ed25519.PublicKey, instance uint64) bool {
	n, ok := r.Peer(name)
	return ok && n.Key.Equal(key) && n.Instance == instance
}

// NextInstance numbers the instance that a certifier becomes by moving now. It goes by
// the time, so that an operator's folder from an old backup gives out no number twice.
func (n Node) NextInstance(now time.Time) uint64 {
	return max(n.Instance+1, uint64(max(now.Unix(), 0)))
}

// Instances lists the certifiers' instances by seat.
func (r *Roster) Instances() (bySeat [Seats]uint64) {
	for _, n := range r.Certifiers() {
		bySeat[n.Index] = n.Instance
	}
	return bySeat
}
