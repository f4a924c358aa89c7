package roster

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
)

// KeptKeys is how many former keys a change leaves a name, so that a roster does not grow with
// its network's age. No election or repair needs the others: see ErrUnverifiable.
const KeptKeys = 8

// Rekey gives the named node a new key and keeps the old as a former one. It
// is for a roster that is not yet shared, and returns the entry for further changes.
func (r *Roster) Rekey(name string, key ed25519.PublicKey) *Node {
	n := &r.Nodes[slices.IndexFunc(r.Nodes, func(n Node) bool { return n.Name == name })]
	n.succeed(append(slices.Clone(n.FormerKeys), n.Key), n.ForgottenKeys)
	n.Key, n.Instance, n.On = key, 0, ""
	return n
}

// Reinstate gives a name to n, whose key may be a former one, and keeps the name's
// other keys as former ones. It is for a roster that is not yet shared.
func (r *Roster) Reinstate(n Node) {
	if holder, listed := r.Node(n.Name); listed {
		former := append(slices.Clone(holder.FormerKeys), holder.Key)
		n.succeed(slices.DeleteFunc(former, func(key ed25519.PublicKey) bool { return len(key) == 0 || key.Equal(n.Key) }), holder.ForgottenKeys)
	}
	r.Put(n)
}

// succeed gives n the newest of its name's former keys. The operator's are bounded by each rotation.
func (n *Node) succeed(former []ed25519.PublicKey, forgotten uint64) {
	surplus := max(len(former)-KeptKeys, 0)
	if n.Role == Operator {
		surplus = 0
	}
	n.FormerKeys, n.ForgottenKeys = former[surplus:], forgotten+uint64(surplus)
	if len(n.FormerKeys) == 0 {
		n.FormerKeys = nil // as when it is read, so that SaysSameAs holds
	}
}

// ErrUnverifiable says that no listed key made a signature, and that a forgotten one may have. Anyone can make
// such a signature, but to pass over a true one could stop its shard for good. So it counts if three seats vouch for it.
var ErrUnverifiable = errors.New("it has had others, which are forgotten")

// Verify checks that a name's present key made sig, or a former one that is still listed.
func (r *Roster) Verify(name string, message, sig []byte) error {
	switch n, listed := r.Node(name); {
	case listed && n.Signed(message, sig):
		return nil
	case n.ForgottenKeys > 0:
		return fmt.Errorf("not signed by a listed key of %s: %w", name, ErrUnverifiable)
	}
	return fmt.Errorf("not signed by %s", name)
}

// Forged reports whether an error of Verify rules out every key that the name has had.
func Forged(err error) bool { return err != nil && !errors.Is(err, ErrUnverifiable) }

// HasForgotten reports whether an entry of n's name is so old that n no longer lists its key.
func (n Node) HasForgotten(old Node) bool {
	return old.ForgottenKeys+uint64(len(old.FormerKeys)) < n.ForgottenKeys
}

// checkSucceeds lets no more keys go than n counts as forgotten since old. So a roster
// that another copy of the operator's folder made, without knowing old's key, does not pass for a later one.
func (n Node) checkSucceeds(old Node) error {
	missing := slices.DeleteFunc(slices.Clone(old.Keys()), n.Had)
	if n.ForgottenKeys < old.ForgottenKeys || uint64(len(missing)) > n.ForgottenKeys-old.ForgottenKeys {
		return fmt.Errorf("a new roster must keep the former keys of %s", old.Name)
	}
	return nil
}
