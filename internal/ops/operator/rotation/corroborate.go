package rotation

import (
	"crypto/ed25519"
	"reflect"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// A former operator key may be in anyone's hands, so a roster that it signed shows nothing by
// itself: a liar can make one up when the survey asks. What had any effect was held by
// five certifiers, and so is listed by three of any five that answer. Two liars are too few.
const enoughCertifiers = 2*proof.Quorum - roster.Seats

// testimony is the roster that each answering certifier holds.
type testimony []*roster.Roster

// agree reports whether enough certifiers have a roster of which something is true.
func (t testimony) agree(says func(*roster.Roster) bool) bool {
	count := 0
	for _, held := range t {
		if says(held) {
			count++
		}
	}
	return count >= enoughCertifiers
}

// corroborated returns what the certifiers bear out of a roster that a former key
// signed, but for its splits. It need not be well formed. own is the operator's roster.
func (t testimony) corroborated(held, own *roster.Roster) *roster.Roster {
	kept := &roster.Roster{Version: held.Version, Archive: own.Archive}
	for _, n := range held.Nodes {
		_, ownName := own.Node(n.Name)
		switch {
		case t.agree(func(r *roster.Roster) bool { return sameEntry(r, n) }):
		case !ownName && t.agree(func(r *roster.Roster) bool { _, named := r.Node(n.Name); return named }):
			// Numbers have no gaps, so the name stays, for a node that nobody runs.
			n.Key, n.Address, n.Admin = unheldKey(), nowhere, ""
		default:
			continue
		}
		n.FormerKeys = slices.DeleteFunc(slices.Clone(n.FormerKeys), func(key ed25519.PublicKey) bool {
			return !t.agree(func(r *roster.Roster) bool { theirs, _ := r.Node(n.Name); return theirs.Had(key) })
		})
		kept.Nodes = append(kept.Nodes, n)
	}
	for _, shard := range held.Cancelled {
		if t.agree(func(r *roster.Roster) bool { return r.CallsOff(shard) }) {
			kept.Cancelled = append(kept.Cancelled, shard)
		}
	}
	for _, s := range held.Restarts {
		if t.agree(func(r *roster.Roster) bool { return slices.Contains(r.Restarts, s) }) {
			kept.Restarts = append(kept.Restarts, s)
		}
	}
	for _, other := range slices.Concat(t, testimony{held}) { // held's own goes last, and so wins
		if t.agree(func(r *roster.Roster) bool { return r.Archive == other.Archive }) {
			kept.Archive = other.Archive
		}
		if t.agree(func(r *roster.Roster) bool { return reflect.DeepEqual(r.Release, other.Release) }) {
			kept.Release = other.Release
		}
	}
	return kept
}

// splitsOf returns the splits that the certifiers bear out of an answer. A replica takes a split of its shard only
// from five seats, and may have logged it. So on its word, a seat that has not answered counts as listing it.
func (t testimony) splitsOf(a heldRoster) []roster.Split {
	return slices.DeleteFunc(slices.Clone(a.Splits), func(s roster.Split) bool {
		seats := t
		if a.holder.Role == roster.Aggregator && a.holder.Shard == s.Parent {
			seats = slices.Concat(t, slices.Repeat(testimony{a.Roster}, max(roster.Seats-len(t), 0)))
		}
		return !seats.agree(func(r *roster.Roster) bool { return slices.Contains(r.Splits, s) })
	})
}

func sameEntry(r *roster.Roster, n roster.Node) bool {
	theirs, listed := r.Node(n.Name)
	return listed && theirs.Key.Equal(n.Key) && theirs.Instance == n.Instance && theirs.Address == n.Address && theirs.Admin == n.Admin
}
