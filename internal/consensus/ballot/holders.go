package ballot

import (
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// HolderSet is replicas that keep the sequencer's record. Each entry is one group of a roster.Quorum: its replicas'
// names, with commas between them. Where each group is one replica, as in the sixth release's sets, that is a plain majority.
type HolderSet []string

// NewHolderSet returns the set of some shards' replicas.
func NewHolderSet(shards [][]roster.Node) (set HolderSet) {
	for _, replicas := range shards {
		var names []string
		for _, n := range replicas {
			names = append(names, n.Name)
		}
		if len(shards) == 1 {
			return names
		}
		set = append(set, strings.Join(names, ","))
	}
	return set
}

func (s HolderSet) groups() (groups [][]string) {
	for _, group := range s {
		groups = append(groups, strings.SplitN(group, ",", roster.MaxReplicas))
	}
	return groups
}

// Names lists the set's replicas.
func (s HolderSet) Names() []string { return slices.Concat(s.groups()...) }

// Quorum reports whether has holds of a quorum of the set.
func (s HolderSet) Quorum(has func(name string) bool) bool { return roster.Quorum(s.groups(), has) }

// Holders is one set, or two while the record moves from the first to the second. A quorum of each must have it.
type Holders []HolderSet

// Names lists the replicas of each set.
func (h Holders) Names() (names []string) {
	for _, set := range h {
		names = append(names, set.Names()...)
	}
	return names
}

// Valid reports whether there are one or two sets, each of a possible size.
func (h Holders) Valid() bool {
	impossible := func(set HolderSet) bool { return len(set) == 0 || len(set) > roster.MaxReplicas }
	return (len(h) == 1 || len(h) == 2) && !slices.ContainsFunc(h, impossible)
}

// Quorum reports whether has holds of a quorum of each set.
func (h Holders) Quorum(has func(name string) bool) bool {
	return !slices.ContainsFunc(h, func(set HolderSet) bool { return !set.Quorum(has) })
}

// NoQuorumWithout reports whether either set needs some of these shards.
func (h Holders) NoQuorumWithout(shards []uint16) bool {
	return h.Valid() && !h.Quorum(func(name string) bool {
		n, _ := roster.ParseName(name)
		return !slices.Contains(shards, n.Shard)
	})
}

// Holders returns those that p's endorsement names, if it has one.
func (p *Prepared) Holders() Holders {
	if p == nil || p.Endorsement == nil {
		return nil
	}
	return p.Endorsement.Holders
}
