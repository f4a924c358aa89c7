package shardlog

import (
	"errors"
	"slices"
	"sort"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/proof"
)

// Raft knows an entry by its position, so a leader that lies could pass off other data as an earlier leader's. Each entry
// therefore has a link, a hash of it and of the link before. Acknowledgements, marks and grants all name a link. Five seats
// note each mark, so if none of them lies, one of any three grants covers every entry that an earlier term marked. So:
//
//   - A follower stores an entry only if its log can then still come to hold the marks of three of its leader's grants.
//   - It acknowledges nothing of the new term, and takes no word that an entry is marked, until it holds them.
//
// An entry that is stored while the log holds them is vouched for: the log before it has all that earlier terms marked. So a
// mark of such a term that the log lacks was noted by few, and an honest leader replaced its entry. It counts as held, since
// seats that restart may spread it to all.
//
// Nothing up to a certified cut is checked, as the round's roots bind that. The journal's entry is marks-bind-the-entries.md.

// grantsToHold is more than the seats that can have missed a mark.
const grantsToHold = roster.Seats - proof.Quorum + 1

var errContradictsGrant = errors.New("it contradicts the marks in the leader's own grants")

// certified is the index up to which rounds are known to have taken the log.
func (l *Log) certified() uint64 { return max(l.certifiedIndex, l.wal.Base().Index) }

// names reports whether a grant's mark is of an entry. One from before there were links names only a position.
func names(g fence.Grant, at proof.Position, link proof.Hash) bool {
	return g.Mark == at && (g.Link.IsZero() || g.Link == link)
}

func (l *Log) holds(g fence.Grant) bool {
	at, held := l.wal.At(g.Mark.Index)
	return held && names(g, at, l.wal.Link(at.Index))
}

// answersFor returns how much of the log has every entry that was marked at or before a grant's mark, if it is sure to have them.
func (l *Log) answersFor(g fence.Grant) (index uint64, sure bool) {
	if g.Mark.Index <= l.certified() || l.holds(g) {
		return g.Mark.Index, true
	}
	base, last := l.wal.Base().Index, l.wal.Last()
	if last.Term <= g.Mark.Term || !l.wal.Vouched() {
		return base, false
	}
	upToItsTerm := sort.Search(int(last.Index-base), func(i int) bool {
		at, _ := l.wal.At(base + 1 + uint64(i))
		return at.Term > g.Mark.Term
	})
	return base + uint64(upToItsTerm), true
}

// mandateFrom returns five grants whose marks this log reaches, and beside which followers will take it, or nil.
func (l *Log) mandateFrom(c *fence.Candidacy) *fence.Mandate {
	spare := proof.Quorum - grantsToHold
	return c.Mandate(func(g fence.Grant) bool {
		if g.Mark.Compare(l.wal.Last()) > 0 {
			return false
		}
		if _, sure := l.answersFor(g); sure {
			return true
		}
		spare--
		return spare >= 0
	})
}

// giveWayToMark is for a log that has passed its grants' marks without holding them, with entries that are not vouched for. The same grants
// show that its later terms marked nothing. It drops those, or they would keep a replica that holds the marks from being elected.
func (l *Log) giveWayToMark(c *fence.Candidacy) {
	need, _ := c.Needed()
	if l.mandateFrom(c) != nil || c.Mandate(func(g fence.Grant) bool { return g.Mark.Compare(need) <= 0 }) == nil {
		return
	}
	last := l.wal.Last()
	for last.Term > need.Term && last.Index > l.Marked().Index {
		last, _ = l.wal.At(last.Index - 1)
	}
	if last != l.wal.Last() {
		l.wal.Forget(last.Index + 1)
		l.rebuild()
	}
}

// linkBase is for a candidate that has copied a tree, and has no entry after it. Its grants then name that cut.
func (l *Log) linkBase(t *fence.Mandate) {
	for _, g := range t.Grants {
		if g.Mark == l.wal.Base() {
			l.wal.LinkBase(g.Link)
		}
	}
}

// trustedUpTo returns how much of the log it takes to hold enough of the marks in a leader's grants, and false if it does not.
func (l *Log) trustedUpTo(leader int) (index uint64, trusts bool) {
	held := make([]uint64, 0, proof.Quorum)
	for _, g := range l.mandates[leader].Grants {
		if index, sure := l.answersFor(g); sure {
			held = append(held, index)
		}
	}
	if len(held) < grantsToHold {
		return 0, false
	}
	slices.Sort(held)
	return held[grantsToHold-1], true
}

func (l *Log) trusts(leader int) bool {
	_, trusts := l.trustedUpTo(leader)
	return trusts
}

// linksUp reports whether Raft may be given an append from the present leader, whose entry is e if it has one.
func (l *Log) linksUp(leader int, a *Append, e wal.Entry) bool {
	if !l.wal.Contains(proof.Position{Term: a.AfterTerm, Index: a.After}) {
		return true // Raft stores nothing, and says where the log ends
	}
	if a.After == l.wal.Base().Index {
		l.wal.LinkBase(a.Previous)
	}
	differs := func(index uint64, link proof.Hash) bool { return index > l.certified() && l.wal.Link(index) != link }
	isNew := e.Index > 0 && !l.wal.Contains(e.Position)
	if !differs(a.After, a.Previous) && (isNew || !differs(e.Index, e.Link)) {
		return !isNew || l.agreesWithGrants(leader, e)
	}
	// If the seats have lost their marks too, a leader that has copied a tree lacks the link of its cut.
	// This replica then waits to hear of that round.
	trusted, _ := l.trustedUpTo(leader)
	if sound := max(trusted, l.Marked().Index); sound < max(a.After, e.Index) && !a.Previous.IsZero() {
		l.dropAfter(sound)
	}
	return false
}

// vouchesFor reports whether a log that ends with a new entry holds enough of the marks in a leader's grants.
func (l *Log) vouchesFor(leader int, e wal.Entry) bool {
	held := 0
	for _, g := range l.mandates[leader].Grants {
		if l.holdsWith(e, g) {
			held++
		}
	}
	return held >= grantsToHold
}

// holdsWith reports whether the log answers for a grant once it ends with a new entry.
func (l *Log) holdsWith(e wal.Entry, g fence.Grant) bool {
	index, sure := l.answersFor(g)
	return sure && (index < e.Index || index <= l.certified()) || names(g, e.Position, e.Link)
}

// agreesWithGrants reports whether a log that ends with a new entry could hold enough of the marks in a leader's grants.
func (l *Log) agreesWithGrants(leader int, e wal.Entry) bool {
	var agreeing, contradicted int
	for _, g := range l.mandates[leader].Grants {
		switch {
		case l.holdsWith(e, g):
			agreeing++
		case g.Mark.Index < e.Index: // the leader may have trimmed it, and so not know
		case g.Mark.Index > e.Index && g.Mark.Term >= e.Term && !l.holds(g):
			agreeing++
		default:
			contradicted++
		}
	}
	if contradicted > proof.Quorum-grantsToHold {
		l.vetting.ban(leader, errContradictsGrant)
	}
	return agreeing >= grantsToHold
}

// dropAfter gives up entries that have the positions of the leader's, and other data. Some leader has lied, and perhaps not this one.
func (l *Log) dropAfter(index uint64) {
	if index < l.wal.Last().Index {
		l.env.Log.Error("this replica's last entries are not the leader's: a replica has lied, or its memory is bad", "after", index)
		l.wal.Forget(index + 1)
		l.rebuild()
	}
}
