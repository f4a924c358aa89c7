package rotation

import (
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// standing is how a replica answers, under either of the operator's keys.
type standing int

const (
	silent    standing = iota
	unwilling          // a stranger that does not take the roster, and so lets nobody copy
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
	// neverServed says that the strangers hold nothing certified that the operator's folders lack.
	neverServed bool
}

// next returns the stranger that the shard would miss least. Of silent ones that is the last,
// since those that took a name of the operator's come first, and their old folders show neverServed.
func (s shardState) next() roster.Node {
	for _, n := range slices.Backward(s.strangers) {
		if s.standing[n.Name] == silent {
			return n
		}
	}
	return slices.MinFunc(s.strangers, func(a, b roster.Node) int { return int(s.standing[a.Name] - s.standing[b.Name]) })
}

// canSpare reports whether the shard can lose a stranger, and no spend that could have been kept.
// As in a Move, a majority must be ready without it. But a thief can list replicas that nobody
// runs, until too few are left for an election. Those go if they are shown never to have served.
func (s shardState) canSpare(stranger roster.Node) bool {
	others := slices.DeleteFunc(roster.Except(s.replicas, stranger.Name), func(n roster.Node) bool { return s.standing[n.Name] != ready })
	// Whoever takes the name of a shard's only replica has had nobody to copy from, so none is needed.
	needed := min(len(s.replicas)/2+1, len(s.replicas)-1)
	return len(others) >= needed || s.neverServed && s.standing[stranger.Name] == silent
}

// withheld reports whether a stranger gives the operator's replicas nothing to copy.
func (s shardState) withheld(stranger roster.Node) bool {
	return s.standing[stranger.Name] <= unwilling
}

// nothingSince reports whether strangers had no part in a shard's newest cut, given the cuts that the
// displaced ones of the operator's replicas last saw. If all were displaced, the cut may be further on
// in the same term, since its leader is then among them. Otherwise that leader may have lost its disk.
func nothingSince(seen []proof.Position, replicas int, newest proof.Position) bool {
	if len(seen) == 0 {
		return false
	}
	earliest := slices.MinFunc(seen, proof.Position.Compare)
	return earliest.Compare(newest) >= 0 || len(seen) == replicas && earliest.Term == newest.Term
}
