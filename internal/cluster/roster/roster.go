// Package roster says who the nodes of a network are: their names, roles,
// addresses and keys. The network's operator signs each version, and a node
// replaces its roster only with a signed one of a higher version.
//
// A roster decides who may talk, never what is true: clients trust the
// committee that certified rounds name, and a certifier votes for a new
// committee only if its own operator approved it.
//
// A Roster is immutable once shared. To change one, start from Next.
package roster

import (
	"crypto/ed25519"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"keelstone.example/keelstone/proof"
)

// Role is the job of a node, and decides which messages it may send.
type Role uint8

// The roles. The zero Role is no role.
const (
	Certifier Role = iota + 1
	Aggregator
	Gateway
	// Checker checks slices for one seat, whose certifier licenses it.
	Checker
	// Learner copies a shard, in order to become one of its replicas: see learners.go.
	Learner
	// Operator is the holder of the key that signs rosters. It has no address.
	Operator
	// MachineService runs the nodes of a Machine. No entry in Nodes has this role.
	MachineService
)

var roleNames = [...]string{Certifier: "certifier", Aggregator: "aggregator", Gateway: "gateway", Checker: "checker", Learner: "learner", Operator: "operator", MachineService: "machine"}

func (r Role) String() string {
	if r < Certifier || r > MachineService {
		return fmt.Sprintf("role(%d)", uint8(r))
	}
	return roleNames[r]
}

// KeepsRounds reports whether nodes of the role store certified rounds, and can be asked for them.
func (r Role) KeepsRounds() bool { return r == Certifier || r == Aggregator }

// grouped reports whether the role's names have a shard or a seat before their number.
func (r Role) grouped() bool { return r == Aggregator || r == Checker || r == Learner }

// Seats is the size of the committee.
const Seats = proof.CommitteeSize

// OperatorName is the name under which the operator talks to nodes.
const OperatorName = "operator"

// CertifierName names the certifier in a seat.
func CertifierName(seat int) string { return fmt.Sprintf("certifier-%d", seat) }

// AggregatorName names one replica of a shard.
func AggregatorName(shard uint16, replica int) string {
	return fmt.Sprintf("aggregator-%d-%d", shard, replica)
}

// GatewayName names a gateway.
func GatewayName(n int) string { return fmt.Sprintf("gateway-%d", n) }

// Node is one member of the network.
type Node struct {
	Name string
	Role Role
	// Shard is an aggregator's or learner's shard. A checker's group is its seat, which Seat
	// reads from here. It is zero for other roles.
	Shard uint16
	// Index is a certifier's seat, an aggregator's replica number or a
	// gateway's or checker's number. Each group counts from zero without gaps.
	Index int
	// Address is the host:port at which other nodes reach this one.
	Address string
	// Admin is the host:port of its metrics and health checks.
	Admin string
	// Site is the data centre that it runs in, or empty in a network that names none.
	Site string
	Key  ed25519.PublicKey
	// FormerKeys are the last keys that this name had before it was moved or replaced,
	// oldest first. They open no connection, and give no authority: see Signed.
	FormerKeys []ed25519.PublicKey
	// ForgottenKeys counts the former keys before those: see KeptKeys.
	ForgottenKeys uint64
	// Instance rises each time that a certifier moves with its present key. It is zero if that never has.
	Instance uint64
	// Closing says that a learner is about to take its place, whose holder counts for nothing meanwhile.
	Closing bool
	// On names the Machine whose service runs it. It is empty if its folder was copied to its host.
	On string
}

// Removed reports whether n is a gateway, checker or learner that was taken out of the network. Its entry
// stays, with no address and only former keys, so that the others keep their numbers.
func (n Node) Removed() bool {
	return (n.Role == Gateway || n.Role == Checker || n.Role == Learner) && len(n.Key) == 0 && len(n.FormerKeys) > 0
}

// Keys lists the node's present key, if it has one, and its former ones.
func (n Node) Keys() []ed25519.PublicKey {
	if n.Removed() {
		return n.FormerKeys
	}
	return append([]ed25519.PublicKey{n.Key}, n.FormerKeys...)
}

// NewNode returns the node with the name that its role and numbers imply.
func NewNode(role Role, shard uint16, index int) Node {
	n := Node{Name: OperatorName, Role: role, Shard: shard, Index: index}
	switch role {
	case Certifier:
		n.Name = CertifierName(index)
	case Aggregator:
		n.Name = AggregatorName(shard, index)
	case Gateway:
		n.Name = GatewayName(index)
	case Checker:
		n.Name = CheckerName(int(shard), index)
	case Learner:
		n.Name = LearnerName(shard, index)
	}
	return n
}

// ParseName is the inverse of NewNode.
func ParseName(name string) (Node, bool) {
	word, numbers, _ := strings.Cut(name, "-")
	role := Role(max(slices.Index(roleNames[:MachineService], word), 0))
	var shard uint64
	if first, rest, ok := strings.Cut(numbers, "-"); ok && role.grouped() {
		shard, _ = strconv.ParseUint(first, 10, 16)
		numbers = rest
	}
	index, _ := strconv.ParseUint(numbers, 10, 16) // a bad number cannot give the name back
	n := NewNode(role, uint16(shard), int(index))
	return n, role != 0 && n.Name == name
}

// Members lists the nodes of a new network, without keys or addresses.
func Members(shards, replicas, gateways int) []Node {
	var nodes []Node
	for seat := range Seats {
		nodes = append(nodes, NewNode(Certifier, 0, seat))
	}
	for shard := range shards {
		nodes = append(nodes, NewReplicas(uint16(shard), 0, replicas)...)
	}
	for i := range gateways {
		nodes = append(nodes, NewNode(Gateway, 0, i))
	}
	return append(nodes, NewNode(Operator, 0, 0))
}

// NewReplicas lists, without keys or addresses, the replicas that take a shard
// from having have to having want.
func NewReplicas(shard uint16, have, want int) []Node {
	var nodes []Node
	for replica := have; replica < want; replica++ {
		nodes = append(nodes, NewNode(Aggregator, shard, replica))
	}
	return nodes
}

// SignedNow reports whether the node's present key made sig.
func (n Node) SignedNow(message, sig []byte) bool { return verifies(n.Key, message, sig) }

// Signed reports whether the node's present key or a former one made sig. That
// shows that stored data is intact, but not that it is true: a former key may
// be in anyone's hands, and a signature does not say when it was made.
func (n Node) Signed(message, sig []byte) bool {
	made := func(key ed25519.PublicKey) bool { return verifies(key, message, sig) }
	return made(n.Key) || slices.ContainsFunc(n.FormerKeys, made)
}

// Roster is one version of the list of nodes.
type Roster struct {
	Version uint64  `json:"version"`
	Nodes   []Node  `json:"nodes"`
	Splits  []Split `json:"splits,omitempty"`
	// Cancelled has the shards whose splits are called off: see SettleCancellations.
	Cancelled []uint16 `json:"cancelled_splits,omitempty"`
	// Restarts holds the latest one of each shard that has had any.
	Restarts []Restart `json:"restarts,omitempty"`
	// Archive is where the replicas archive: a folder or an s3:// URL. It holds no secret.
	Archive string `json:"archive,omitempty"`
	// ArchiveSince is the round after the newest when Archive was set, or zero if that is not known.
	// It tells an operator's folder from an older backup that its own place has no later rounds.
	ArchiveSince uint64 `json:"archive_since,omitempty"`
	// Release is the program that the nodes run.
	Release Release `json:"release,omitzero"`
	// Machines lists those that have joined.
	Machines []Machine `json:"machines,omitempty"`
	Desired  Desired   `json:"desired,omitzero"`
	// Steps counts the versions since the last that the operator asked for.
	Steps uint64 `json:"steps,omitempty"`
	// DerivedFrom is set in a roster that the seats have derived. It is the hash of the last that the operator signed whole.
	DerivedFrom proof.Hash `json:"derived_from,omitzero"`

	index *index
}

// Node finds a node by name.
func (r *Roster) Node(name string) (Node, bool) {
	if i, ok := r.position(name); ok {
		return r.Nodes[i], true
	}
	return Node{}, false
}

// Covers reports whether a node with r can do its work among nodes with other: r lists
// every server of that, with the same key and instance, and names the same archive.
func (r *Roster) Covers(other *Roster) bool {
	return r.Archive == other.Archive && !slices.ContainsFunc(other.Servers(), func(n Node) bool { return !r.ListsInstance(n.Name, n.Key, n.Instance) })
}

// SaysSameAs reports whether two rosters differ in nothing but their versions and the operator's key.
func (r *Roster) SaysSameAs(other *Roster) bool {
	sameServers := reflect.DeepEqual(r.Servers(), other.Servers()) && reflect.DeepEqual(r.Release, other.Release)
	sameServers = sameServers && slices.EqualFunc(r.Machines, other.Machines, func(a, b Machine) bool { return reflect.DeepEqual(a, b) })
	sameSplits := slices.Equal(r.Splits, other.Splits) && slices.Equal(r.Cancelled, other.Cancelled)
	return sameServers && sameSplits && r.Desired.Equal(other.Desired) && r.Archive == other.Archive && slices.Equal(r.Restarts, other.Restarts)
}

// ByKey finds the node whose present key this is.
func (r *Roster) ByKey(key ed25519.PublicKey) (Node, bool) {
	for i := range r.Nodes {
		if r.Nodes[i].Key.Equal(key) && !r.Nodes[i].Removed() {
			return r.Nodes[i], true
		}
	}
	return Node{}, false
}

// Certifiers lists the certifiers by seat.
func (r *Roster) Certifiers() []Node {
	return r.ofRole(Certifier)
}

// Replicas lists the aggregators of a shard by replica number.
func (r *Roster) Replicas(shard uint16) []Node {
	return r.ofGroup(Aggregator, shard)
}

// Aggregators lists every aggregator by shard, then replica number.
func (r *Roster) Aggregators() []Node {
	return r.ofRole(Aggregator)
}

// Gateways lists the gateways by number, removed ones included. What is sent to those is dropped.
func (r *Roster) Gateways() []Node {
	return r.ofRole(Gateway)
}

// ServingGateways lists the gateways that have not been removed.
func (r *Roster) ServingGateways() []Node {
	return slices.DeleteFunc(r.Gateways(), Node.Removed)
}

// Servers lists every node that runs as a process: all but the operator and removed ones.
func (r *Roster) Servers() []Node {
	return slices.DeleteFunc(r.ranked(0, rank(Operator, 0)), Node.Removed)
}

// Shards lists the shards that have replicas, in order.
func (r *Roster) Shards() []uint16 {
	var shards []uint16
	for _, n := range r.Aggregators() {
		shards = append(shards, n.Shard)
	}
	return slices.Compact(shards)
}

// Committee is the committee that the roster asks for. The committee in force
// is the one that certified rounds name, which may still be the previous one.
func (r *Roster) Committee() proof.Committee {
	var c proof.Committee
	for i := range r.Nodes {
		if n := &r.Nodes[i]; n.Role == Certifier {
			copy(c[n.Index][:], n.Key)
		}
	}
	return c
}

// Put adds n, in place of any entry of that name. It is for a roster that is not yet shared.
func (r *Roster) Put(n Node) {
	if at, listed := r.position(n.Name); listed {
		r.Nodes[at] = n
	} else {
		r.Nodes, r.index = append(r.Nodes, n), nil
	}
}

// Remove shuts the named gateway or checker out. It is for a roster that is not yet shared.
func (r *Roster) Remove(name string) {
	n := r.Rekey(name, nil)
	n.Address, n.Admin, n.Site, n.Closing = "", "", "", false
}

// Next returns a copy with the next version, for the caller to change.
func (r *Roster) Next() *Roster {
	next := &Roster{Version: r.Version + 1, Nodes: slices.Clone(r.Nodes), Splits: slices.Clone(r.Splits), Archive: r.Archive}
	next.Restarts, next.Cancelled = slices.Clone(r.Restarts), slices.Clone(r.Cancelled)
	next.Release, next.ArchiveSince, next.Machines = r.Release, r.ArchiveSince, slices.Clone(r.Machines)
	next.Desired = r.Desired.Clone()
	for i := range next.Nodes {
		next.Nodes[i].FormerKeys = slices.Clone(next.Nodes[i].FormerKeys)
	}
	return next
}
