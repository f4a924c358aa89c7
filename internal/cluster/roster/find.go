package roster

import (
	"crypto/ed25519"
	"net"
	"slices"
)

// Lists reports whether key is the present one of the named node.
func (r *Roster) Lists(name string, key ed25519.PublicKey) bool {
	n, ok := r.Node(name)
	return ok && n.Key.Equal(key)
}

// Had reports whether key is n's present key or a former one.
func (n Node) Had(key ed25519.PublicKey) bool {
	return slices.ContainsFunc(n.Keys(), func(k ed25519.PublicKey) bool { return k.Equal(key) })
}

// Retires reports whether key is one that a node other than the operator had, and has no more.
func (r *Roster) Retires(key ed25519.PublicKey) bool {
	return slices.ContainsFunc(r.Nodes, func(n Node) bool { return n.Role != Operator && n.Had(key) && !n.Key.Equal(key) })
}

// Except returns nodes without the one of this name.
func Except(nodes []Node, name string) []Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return n.Name == name })
}

// Machine is the host in a node's address. Nodes with the same one are taken to share a machine.
func (n Node) Machine() string {
	host, _, _ := net.SplitHostPort(n.Address) // only a removed node's does not parse
	return host
}
