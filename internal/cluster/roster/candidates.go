package roster

import (
	"cmp"
	"slices"

	"keelstone.example/keelstone/proof"
)

// maxSequencingShards bounds the shards whose replicas may sequence, and keep the sequencer's record.
const maxSequencingShards = 5

// SequencingShards returns the replicas of the first one, three or five shards of a cut, or of the roster if the cut is empty.
// Rounds need a Quorum of them. They are an odd number, as one more would outlast no more dead shards.
//
// A shard that is called off counts until its replicas are dropped, since it may exist. If one that exists could leave,
// a quorum under one roster would share no replica with a quorum under the next.
func (r *Roster) SequencingShards(cut proof.Cut) (replicas [][]Node) {
	for _, shard := range r.Shards() {
		if _, born := cut.Of(shard); born || len(cut) == 0 {
			replicas = append(replicas, r.Replicas(shard))
		}
		if len(replicas) == maxSequencingShards {
			break
		}
	}
	if len(replicas) > 0 && len(replicas)%2 == 0 {
		replicas = replicas[:len(replicas)-1]
	}
	return replicas
}

// Quorum reports whether has holds of a majority in each of most of the groups.
// Any two quorums share a member, and a majority of every group is always one.
func Quorum[T any](groups [][]T, has func(T) bool) bool {
	return majority(groups, func(group []T) bool { return majority(group, has) })
}

func majority[T any](all []T, has func(T) bool) bool {
	having := 0
	for _, one := range all {
		if has(one) {
			having++
		}
	}
	return 2*having > len(all)
}

// Candidates lists the replicas that may sequence, in the order in which they take over. So that no one loss costs many turns in
// a row, they are taken from the shards in turn, and each is the replica of its shard whose site, and then machine, has the fewest so far.
func (r *Roster) Candidates() []Node {
	if r.index != nil && r.index.candidates != nil {
		return slices.Clone(r.index.candidates)
	}
	var chosen []Node
	left, inSite, onMachine := r.SequencingShards(nil), map[string]int{}, map[string]int{}
	for turn := range MaxReplicas * len(left) {
		replicas := &left[turn%len(left)]
		if len(*replicas) == 0 {
			continue
		}
		n := slices.MinFunc(*replicas, func(a, b Node) int {
			return cmp.Or(inSite[a.Site]-inSite[b.Site], onMachine[a.Machine()]-onMachine[b.Machine()])
		})
		inSite[n.Site]++
		onMachine[n.Machine()]++
		chosen, *replicas = append(chosen, n), Except(*replicas, n.Name)
	}
	return chosen
}

// IsCandidate reports whether the named node is among the Candidates.
func (r *Roster) IsCandidate(name string) bool {
	return slices.ContainsFunc(r.Candidates(), func(n Node) bool { return n.Name == name })
}

// CandidateQuorum reports whether has holds of a Quorum of the candidates.
func (r *Roster) CandidateQuorum(has func(Node) bool) bool {
	return Quorum(r.SequencingShards(nil), has)
}

// NoQuorumWithout reports whether the rounds after a cut need some of these shards.
func (r *Roster) NoQuorumWithout(shards []uint16, cut proof.Cut) bool {
	return !Quorum(r.SequencingShards(cut), func(n Node) bool { return !slices.Contains(shards, n.Shard) })
}
