package setup

import (
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// part is something that works while enough of its members do.
type part struct {
	name    string
	members []roster.Node
	// checkers has each seat's, in the committee. A seat that has any needs one of them.
	checkers [][]roster.Node
	// shards has the members by shard, in the sequencer.
	shards [][]roster.Node
	// vital says that every spend needs it.
	vital bool
}

func partsOf(r *roster.Roster) []part {
	committee := part{name: "the committee", members: r.Certifiers(), vital: true}
	for seat := range roster.Seats {
		committee.checkers = append(committee.checkers, r.ServingCheckers(seat))
	}
	parts := []part{committee, {name: "every gateway", members: r.ServingGateways(), vital: true}}
	shards := r.Shards()
	if len(shards) > 1 { // an only shard's replicas are the candidates
		parts = append(parts, part{name: "the sequencer", members: r.Candidates(), shards: r.SequencingShards(nil), vital: true})
	}
	for _, shard := range shards {
		parts = append(parts, part{name: fmt.Sprint("shard ", shard), members: r.Replicas(shard), vital: len(shards) == 1})
	}
	return parts
}

// spare is how many nodes a group of this role and size can do without.
func spare(role roster.Role, size int) int {
	switch role {
	case roster.Certifier:
		return size - proof.Quorum
	case roster.Aggregator:
		return (size - 1) / 2
	}
	return size - 1
}

func (p part) stopsWithout(lost func(roster.Node) bool) bool {
	survives, missing := func(n roster.Node) bool { return !lost(n) }, 0
	if p.shards != nil {
		return !roster.Quorum(p.shards, survives)
	}
	for i, n := range p.members {
		unchecked := p.checkers != nil && len(p.checkers[i]) > 0 && !slices.ContainsFunc(p.checkers[i], survives)
		if lost(n) || unchecked {
			missing++
		}
	}
	return missing > 0 && missing > spare(p.members[0].Role, len(p.members))
}

// Stops names what cannot work without the lost nodes, such as "the committee" and "shard 2".
func Stops(r *roster.Roster, lost func(roster.Node) bool) []string {
	var stopped []string
	for _, p := range partsOf(r) {
		if p.stopsWithout(lost) {
			stopped = append(stopped, p.name)
		}
	}
	return stopped
}
