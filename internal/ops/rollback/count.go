package rollback

import (
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// The count of intact seats is the certifier's own, as the seats that it counts must be those whose locks and
// marks it merges. The Gate tells it whether its data is intact, and passes on what may replace the count.

// theCount is the name under which a certifier asks for its operator's word in place of the count.
const theCount = "four intact certifiers"

// Intact implements certifier.Standing.
func (g *Gate) Intact() bool { return g.standing == proven }

// Excused implements certifier.Standing.
func (g *Gate) Excused() bool { return g.pastCount || g.waived(theCount) }

// Waived implements certifier.Standing.
func (g *Gate) Waived() []string { return g.word.waived }

// MarkIntact implements certifier.Standing.
func (g *Gate) MarkIntact() bool { return g.prove() }

// MarkDoubtful implements certifier.Standing.
func (g *Gate) MarkDoubtful() bool {
	if err := MarkRestored(g.env.FS); err != nil {
		g.env.Log.Error("cannot record that this node's data is out of date; trying again", "error", err)
		return false
	}
	g.standing, g.word = restored, newWord(g.env, g.env.Rand().Uint64())
	g.pastCount, g.founding, g.live, g.inherited, g.readyAt = false, false, false, false, nil
	return true
}

// tally is the certifier's count. Until that has started, the poll's answers show what it will come to.
func (g *Gate) tally() certifier.Tally {
	if counter, ok := g.logic.(interface{ Tally() certifier.Tally }); ok {
		return counter.Tally()
	}
	if g.poll == nil {
		return certifier.Tally{Intact: certifier.IntactNeeded} // this logic signs nothing
	}
	tally := certifier.Tally{
		Merged: g.poll.certifiersHeard(),
		Intact: g.poll.count(g.env.Roster().Certifiers(), func(a *Answer) bool { return a.Proven }),
	}
	if g.Intact() {
		tally.Intact++
	}
	return tally
}

// short reports whether this is a certifier that has too few intact seats, and nothing in their place.
func (g *Gate) short() bool {
	return g.role == roster.Certifier && !g.Excused() && g.tally().Intact < certifier.IntactNeeded
}

// doubt says why a certifier asks for its operator's word in place of the count, if it does. One whose own data
// is not in question asks only once five seats have answered, since until then its peers may only be starting.
func (g *Gate) doubt() string {
	if !g.short() {
		return g.awaitedReplicas()
	}
	var why string
	tally := g.tally()
	switch {
	case g.mayBeFirstStart():
		return ""
	case g.standing == restored:
		why = "this node's data was restored or wiped"
	case g.standing == copied:
		why = "this node's data is a copy, and may be an old one"
	case tally.Merged >= proof.Quorum:
		why = "this node finds too many certifiers on new, restored or copied data"
	default:
		return ""
	}
	return fmt.Sprintf("%s, so it waits for four certifiers on intact data: it has %d", why, tally.Intact)
}

// awaitedReplicas explains why a certifier that has the count, but no fifth intact peer, does not serve some shard.
func (g *Gate) awaitedReplicas() string {
	var silent []unheardNode
	for _, name := range g.awaitedByLogic() {
		why := "did not answer yet"
		if n, _ := g.env.Roster().Node(name); n.Role == roster.Certifier {
			why = "did not answer from intact data"
			if g.tally().Intact >= proof.Quorum {
				why = "did not brief it yet (a certifier that keeps rejoining is admitted only once a minute)"
			}
		}
		silent = append(silent, unheardNode{name, why})
	}
	if silent == nil {
		return ""
	}
	if !slices.ContainsFunc(silent, func(u unheardNode) bool { n, _ := g.env.Roster().Node(u.name); return n.Role == roster.Aggregator }) {
		return "rejoining: this node's data is new, restored or copied, so it signs nothing until five other certifiers on intact data have admitted and briefed it: " + describe(silent)
	}
	return "this node's data is new, restored or copied, so it serves a shard only once five other certifiers on intact data " +
		"have answered or, on its operator's word, every replica of that shard, any of which may have the only copy of an accepted spend, or of a round: " + describe(silent)
}

func (g *Gate) awaitedByLogic() []string {
	if seat, ok := g.logic.(interface{ Awaited() []string }); ok {
		return seat.Awaited()
	}
	return nil
}
