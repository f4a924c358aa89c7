package prove

import (
	"encoding/binary"
	"slices"
	"sort"

	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/proof"
)

// pendingStates indexes the spends in a ledger's tail, so that any replica can say
// that a state is pending. It does nothing until a lookup comes. Spends are grouped
// by their deadline, so a whole group is dropped at once, and none is deleted alone.
type pendingStates struct {
	upTo   uint64 // the last entry that it has taken
	groups []pendingGroup
}

type pendingGroup struct {
	deadline, last uint64            // last is its newest entry
	entries        map[uint64]uint64 // by the head of a state's ID
}

// head tells states apart well enough for a hint.
func head(id *proof.Hash) uint64 { return binary.BigEndian.Uint64(id[:]) }

// follow takes the entries that are new in the tail.
func (p *pendingStates) follow(tail []*ledger.Entry) {
	seen := sort.Search(len(tail), func(i int) bool { return tail[i].At.Index > p.upTo })
	for _, e := range tail[seen:] {
		p.upTo = e.At.Index
		if len(e.Leaves) == 0 {
			continue
		}
		group := p.groupFor(e.Deadline)
		group.last = e.At.Index
		for i := range e.Leaves {
			group.entries[head(&e.Leaves[i].ID)] = e.At.Index
		}
	}
}

func (p *pendingStates) groupFor(deadline uint64) *pendingGroup {
	i := slices.IndexFunc(p.groups, func(g pendingGroup) bool { return g.deadline == deadline })
	if i < 0 {
		i = len(p.groups)
		p.groups = append(p.groups, pendingGroup{deadline: deadline, entries: map[uint64]uint64{}})
	}
	return &p.groups[i]
}

// trim drops the groups that a view's round has decided.
func (p *pendingStates) trim(v ledger.View) {
	p.groups = slices.DeleteFunc(p.groups, func(g pendingGroup) bool {
		return g.last <= v.Span.Index || g.deadline <= v.Checkpoint.Round
	})
}

// has reports whether a state has a logged spend that a view's round has not decided.
func (p *pendingStates) has(id proof.Hash, v ledger.View) bool {
	return slices.ContainsFunc(p.groups, func(g pendingGroup) bool {
		return g.entries[head(&id)] > v.Span.Index && g.deadline > v.Checkpoint.Round
	})
}
