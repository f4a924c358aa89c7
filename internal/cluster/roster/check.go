package roster

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
)

// Bounds on a roster.
const (
	MaxNodes      = 2048
	MaxShards     = 256
	MaxReplicas   = 7
	MaxCheckers   = 64 // serving one seat
	MaxFormerKeys = 64 // as earlier releases and rotations leave them; a change leaves KeptKeys
)

// Check reports the first way in which the roster is malformed.
func (r *Roster) Check() error {
	if len(r.Nodes) > MaxNodes {
		return fmt.Errorf("roster lists %d nodes; the limit is %d", len(r.Nodes), MaxNodes)
	}
	names, keys := map[string]bool{}, map[string]string{}
	for _, n := range r.Nodes {
		if err := n.check(); err != nil {
			return fmt.Errorf("roster entry %q: %w", n.Name, err)
		}
		if names[n.Name] {
			return fmt.Errorf("roster lists %s twice", n.Name)
		}
		names[n.Name] = true
		for _, key := range n.Keys() {
			if other, used := keys[string(key)]; used {
				return fmt.Errorf("%s has a key that %s has already used: give each node a new key of its own", n.Name, other)
			}
			keys[string(key)] = n.Name
		}
	}
	if err := r.checkMachines(keys); err != nil {
		return err
	}
	if err := r.checkGroups(); err != nil {
		return err
	}
	if err := r.checkLearners(); err != nil {
		return err
	}
	if err := r.checkDesired(); err != nil {
		return err
	}
	if err := r.checkSplits(); err != nil {
		return err
	}
	return r.checkRestarts()
}

func (n Node) check() error {
	switch {
	case n.Role < Certifier || n.Role > Operator:
		return errors.New("unknown role")
	case n.Index < 0, !n.Role.grouped() && n.Shard != 0, n.Name != NewNode(n.Role, n.Shard, n.Index).Name:
		return errors.New("the name does not match the role and numbers")
	case n.Role == Checker && n.Seat() >= Seats:
		return errors.New("there is no such seat")
	case n.Role != Certifier && n.Instance != 0:
		return errors.New("only a certifier can move with its key")
	case n.Removed() && n.Address != "":
		return errors.New("it has an address and no key")
	case len(n.FormerKeys) > MaxFormerKeys:
		return fmt.Errorf("more than %d former keys", MaxFormerKeys)
	}
	for _, key := range n.Keys() {
		if len(key) != ed25519.PublicKeySize {
			return errors.New("a key is not 32 bytes long")
		}
	}
	if n.Role == Operator || n.Removed() {
		return nil
	}
	if n.Site != "" {
		if err := CheckSiteName(n.Site); err != nil {
			return err
		}
	}
	_, _, err := net.SplitHostPort(n.Address)
	return err
}

func (r *Roster) checkGroups() error {
	if n := len(r.Certifiers()); n != Seats {
		return fmt.Errorf("roster lists %d certifiers; a committee has %d", n, Seats)
	}
	shards := r.Shards()
	if len(shards) == 0 || shards[0] != 0 || len(shards) > MaxShards {
		return fmt.Errorf("roster must list shard 0, and at most %d shards", MaxShards)
	}
	groups := [][]Node{r.Certifiers(), r.Gateways()}
	for _, shard := range shards {
		replicas := r.Replicas(shard)
		if len(replicas) > MaxReplicas {
			return fmt.Errorf("shard %d has more than %d replicas", shard, MaxReplicas)
		}
		groups = append(groups, replicas)
	}
	for seat := range Seats {
		if len(r.ServingCheckers(seat)) > MaxCheckers {
			return fmt.Errorf("seat %d has more than %d checkers", seat, MaxCheckers)
		}
		groups = append(groups, r.Checkers(seat))
	}
	for _, group := range groups {
		for i, n := range group {
			if n.Index != i {
				return fmt.Errorf("roster lists %s but not %s", n.Name, NewNode(n.Role, n.Shard, i).Name)
			}
		}
	}
	return nil
}

// CheckSuccessor reports whether next may replace r. Old signatures must keep
// their meaning, so no certifier's or replica's key goes uncounted, a shard only
// gains replicas, in pairs, and splits are only added. A shard whose split is called off has signed nothing that lasts.
func (r *Roster) CheckSuccessor(next *Roster) error {
	if next.Version <= r.Version {
		return fmt.Errorf("roster version %d is not newer than %d", next.Version, r.Version)
	}
	if err := r.checkNewSplits(next); err != nil {
		return err
	}
	for _, shard := range r.Shards() {
		gained := len(next.Replicas(shard)) - len(r.Replicas(shard))
		if (gained < 0 || gained%2 != 0) && !next.Drops(shard) {
			return fmt.Errorf("a new roster can change the replicas of shard %d only by adding pairs", shard)
		}
	}
	if err := r.checkNewRestarts(next); err != nil {
		return err
	}
	for _, old := range append(r.Certifiers(), r.Aggregators()...) {
		if old.Role == Aggregator && next.Drops(old.Shard) {
			continue
		}
		n, _ := next.Node(old.Name)
		if n.Key.Equal(old.Key) && n.Instance < old.Instance {
			return fmt.Errorf("a new roster cannot take back a move of %s", old.Name)
		}
		if err := n.checkSucceeds(old); err != nil {
			return err
		}
	}
	return nil
}
