package rotation

import (
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// standing is how a replica answers.
type standing int

const (
	silent    standing = iota
	unwilling          // a stranger that does not take the roster, and so lets nobody copy
	running
	ready // or kept from that only by a pause
)

// standingOf is that of a replica which has answered.
func standingOf(caughtUp bool) standing {
	if caughtUp {
		return ready
	}
	return running
}

// shardState is what an eviction knows of one shard.
type shardState struct {
	replicas, strangers []roster.Node
	standing            map[string]standing
}

// next returns the stranger that the shard would miss least.
func (s shardState) next() roster.Node {
	return slices.MinFunc(s.strangers, func(a, b roster.Node) int { return int(s.standing[a.Name] - s.standing[b.Name]) })
}

// canSpare reports whether the shard can lose a stranger, and no spend that could have been kept.
// As in a Move, a majority must be ready without it. A silent one is no exception: nothing
// tells a key that nobody has run from a replica that accepted a spend just before it lost power.
func (s shardState) canSpare(stranger roster.Node) bool {
	others := slices.DeleteFunc(roster.Except(s.replicas, stranger.Name), func(n roster.Node) bool { return s.standing[n.Name] != ready })
	// Whoever takes the name of a shard's only replica has had nobody to copy from, so none is needed.
	needed := min(len(s.replicas)/2+1, len(s.replicas)-1)
	return len(others) >= needed
}

// withheld reports whether a stranger gives the operator's replicas nothing to copy.
func (s shardState) withheld(stranger roster.Node) bool {
	return s.standing[stranger.Name] <= unwilling
}
