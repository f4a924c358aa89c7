package roster

import (
	"cmp"
	"slices"

	"keelstone.example/keelstone/proof"
)

// MaxCandidates bounds the replicas that may sequence.
const MaxCandidates = 7

// Candidates lists the replicas that may sequence, in the order in which they take over. Rounds need
// most of them, so they are an odd number, taken from the shards in turn, and each is the replica of
// its shard whose site, and then machine, has the fewest so far.
func (r *Roster) Candidates() []Node {
	if r.index != nil && r.index.candidates != nil {
		return slices.Clone(r.index.candidates)
	}
	var left [][]Node
	shards := r.Shards()
	// Of two shards, one would have most candidates anyway. Any in the other would only make rounds depend on both.
	if len(shards) == 2 {
		shards = shards[:1]
	}
	for _, shard := range shards[:min(len(shards), MaxCandidates)] {
		left = append(left, r.Replicas(shard))
	}
	var chosen []Node
	inSite, onMachine := map[string]int{}, map[string]int{}
	for turn := 0; turn < MaxReplicas*len(left) && len(chosen) < MaxCandidates; turn++ {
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
	// A large shard beside small ones must not have most of them.
	hasMost := func(shard uint16) bool { return len(shards) > 1 && MostIn(chosen, []uint16{shard}) }
	for len(chosen) > 1 && (len(chosen)%2 == 0 || slices.ContainsFunc(shards, hasMost)) {
		chosen = chosen[:len(chosen)-1]
	}
	return chosen
}

// IsCandidate reports whether the named node is among the Candidates.
func (r *Roster) IsCandidate(name string) bool {
	return slices.ContainsFunc(r.Candidates(), func(n Node) bool { return n.Name == name })
}

// MostCandidatesIn reports whether some shards have most candidates, or had before a split that a cut does not show yet.
func (r *Roster) MostCandidatesIn(shards []uint16, cut proof.Cut) bool {
	return MostIn(r.Candidates(), shards) || len(cut) > 0 && len(cut) < 3 && slices.Contains(shards, 0)
}

// MostIn reports whether some replicas would have no majority without these shards.
func MostIn(replicas []Node, shards []uint16) bool {
	inside := 0
	for _, n := range replicas {
		if slices.Contains(shards, n.Shard) {
			inside++
		}
	}
	return 2*inside >= len(replicas)
}
