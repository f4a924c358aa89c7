package operator

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// strangerPatience is how long a stranger's replica may be silent before nothing more is expected of it.
const strangerPatience = 15 * time.Second

// standing is how a replica answers, under either of the operator's keys.
type standing int

const (
	silent standing = iota
	running
	ready
)

// standingOf is that of a replica which has answered.
func standingOf(isReady bool) standing {
	if isReady {
		return ready
	}
	return running
}

// shardState is what an eviction knows of one shard.
type shardState struct {
	replicas, strangers []roster.Node
	standing            map[string]standing
	own                 *roster.Roster
}

// next returns the stranger that the shard would miss least.
func (s shardState) next() roster.Node {
	return slices.MinFunc(s.strangers, func(a, b roster.Node) int { return int(s.standing[a.Name] - s.standing[b.Name]) })
}

// canSpare reports whether the shard can lose a stranger, and no spend that could have been kept.
//
// As in a Move, a majority must be ready without it. But a thief can list replicas that nobody runs, until
// too few are left for an election. So for a majority's sake one that has long been silent goes too, as long
// as somebody is left to copy from, and never the last stranger.
func (s shardState) canSpare(stranger roster.Node, silentFor time.Duration) bool {
	count := func(least standing) (n int) {
		for _, other := range roster.Except(s.replicas, stranger.Name) {
			if s.standing[other.Name] >= least {
				n++
			}
		}
		return n
	}
	// Whoever takes the name of a shard's only replica has had nobody to copy from, so none is needed.
	majority := len(s.replicas)/2 + 1
	if count(ready) >= min(majority, len(s.replicas)-1) {
		return true
	}
	_, hadFolder := s.own.Node(stranger.Name)
	gone := s.standing[stranger.Name] == silent && silentFor >= strangerPatience
	return gone && len(s.strangers) > 1 && count(running) < majority && (count(running) > 0 || hadFolder)
}
