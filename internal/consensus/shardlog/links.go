package shardlog

import (
	"errors"
	"sort"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/proof"
)

// Raft knows an entry by its position, so a leader that lies could pass off other data as an earlier leader's, or as its own. Each
// entry therefore has a link, a hash of it and of the link before. Acknowledgements, marks and grants all name a link. Five seats
// note each mark, and none a rival of its last. So if none of them lies, one of any three grants covers every marked entry. So:
//
//   - A follower stores an entry only if its log can then still come to hold the marks of three of its leader's grants. Retired
//     keys' do not count. If it lacks only those it asks for a Trace, and the leader makes way for a term with new grants.
//   - It acknowledges nothing of the new term until it holds them, and drops nothing for that leader afterwards.
//   - It takes no leader's word that an entry is marked: see proofs.go.
//   - Marks that it lacks may be on another branch of its last term. It gives up entries for those only on a Trace.
//
// An entry that is stored while the log holds them is vouched for: the log before it has all that earlier terms marked. So a
// mark of such a term that the log lacks was noted by few, and an honest leader replaced its entry. It counts as held, since
// liars and a seat that has lost its data may name it too.
//
// Nothing up to a certified cut is checked, as the round's roots bind that. The journal's entry is marks-bind-the-entries.md.

// grantsToHold is more than the seats that can have missed a mark.
const grantsToHold = roster.Seats - proof.Quorum + 1

var (
	errContradictsGrant  = errors.New("it contradicts the marks in the leader's own grants")
	errContradictsItself = errors.New("it contradicts what the same leader sent before")
)

// certified is the index up to which rounds are known to have taken the log.
func (l *Log) certified() uint64 { return max(l.certifiedIndex, l.wal.Base().Index) }

// names reports whether a grant's mark is of an entry. One from before there were links names only a position.
func names(g fence.Grant, at proof.Position, link proof.Hash) bool {
	return g.Noted != nil && g.Noted.Position() == at && (g.Noted.Link.IsZero() || g.Noted.Link == link)
}

// passedBy reports whether a grant's mark is an earlier release's, and so binds no entry of a later term.
func passedBy(g fence.Grant, term uint64) bool {
	return g.Noted != nil && g.Noted.Link.IsZero() && term > g.Noted.Term
}

func (l *Log) holds(g fence.Grant) bool {
	if g.Noted == nil {
		return false
	}
	at, held := l.wal.At(g.Noted.Index)
	return g.Noted.Index <= l.certified() || held && names(g, at, l.wal.Link(at.Index))
}

// answersFor returns how much of the log has every entry that was marked at or before a grant's mark, if it is sure to have them.
func (l *Log) answersFor(g fence.Grant) (index uint64, sure bool) {
	if l.holds(g) {
		return g.Noted.Index, true
	}
	base, last := l.wal.Base().Index, l.wal.Last()
	vouched := g.Noted != nil && last.Term > g.Noted.Term && l.wal.Vouched()
	if !vouched && !passedBy(g, last.Term) {
		return base, false
	}
	upToItsTerm := sort.Search(int(last.Index-base), func(i int) bool {
		at, _ := l.wal.At(base + 1 + uint64(i))
		return at.Term > g.Noted.Term
	})
	return base + uint64(upToItsTerm), true
}

// mandateFrom returns five grants whose marks this log reaches, and beside which followers will take it, or nil.
func (l *Log) mandateFrom(c *fence.Candidacy, mayPass bool) *fence.Mandate {
	spare := proof.Quorum - grantsToHold
	return c.Mandate(func(g fence.Grant) bool {
		if g.Mark.Compare(l.wal.Last()) > 0 {
			return false
		}
		if _, sure := l.answersFor(g); sure && (mayPass || l.holds(g)) {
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
	if l.mandateFrom(c, true) != nil || c.Mandate(func(g fence.Grant) bool { return g.Mark.Compare(need) <= 0 }) == nil {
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

// giveWayToRival is for a log that a liar has fed another branch of its last term than three seats noted. It drops its entries
// from the third of those marks, or it would be too long to vote for a replica that holds them. No marked entry is
// among those, since one of the three marks covers all that are.
func (l *Log) giveWayToRival(c *fence.Candidacy) {
	marked, last := l.Marked().Index, l.wal.Last()
	kept := sort.Search(int(last.Index-marked), func(i int) bool {
		return c.Count(func(g fence.Grant) bool {
			return g.Noted != nil && g.Noted.Term == last.Term && g.Noted.Index <= marked+1+uint64(i) && !l.holds(g)
		}) >= grantsToHold
	})
	l.dropAfter(marked + uint64(kept))
}

// linkBase is for a candidate that has copied a tree, and has no entry after it. Its grants then name that cut.
func (l *Log) linkBase(t *fence.Mandate) {
	for _, g := range t.Grants {
		if g.Mark == l.wal.Base() {
			l.wal.LinkBase(g.Link)
		}
	}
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
	linked := !differs(a.After, a.Previous) && (isNew || !differs(e.Index, e.Link))
	replaces := isNew && e.Index <= l.wal.Last().Index
	switch {
	case !linked && a.Previous.IsZero():
		// If the seats have lost their marks too, a leader that has copied a tree lacks the link of its cut.
		// This replica then waits to hear of that round.
	case (!linked || replaces) && l.wal.Last().Term == a.Term: // those entries may be marked, and have no other honest holder
		l.vetting.ban(leader, errContradictsItself)
	case !linked:
		l.askForTrace(leader)
	default:
		return !isNew || l.agreesWithGrants(leader, e)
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
	return held >= grantsToHold || l.opened(leader)
}

// holdsWith reports whether the log answers for a grant once it ends with a new entry.
func (l *Log) holdsWith(e wal.Entry, g fence.Grant) bool {
	index, sure := l.answersFor(g)
	return sure && (index < e.Index || index <= l.certified()) || names(g, e.Position, e.Link) || passedBy(g, e.Term)
}

// agreesWithGrants reports whether a log that ends with a new entry could hold enough of the marks in a leader's grants.
func (l *Log) agreesWithGrants(leader int, e wal.Entry) bool {
	if l.opened(leader) {
		return true
	}
	var agreeing, ifTraced, contradicted int
	last, retired := l.wal.Last(), proof.Quorum-len(l.mandates[leader].Grants)
	for _, g := range l.mandates[leader].Grants {
		switch mark := g.Noted; {
		case l.holdsWith(e, g):
			agreeing++
		case mark == nil || mark.Index < e.Index: // the leader may have trimmed it, and so not know
		case mark.Index == e.Index || mark.Term < e.Term || l.holds(g):
			contradicted++
		case mark.Term == last.Term && e.Index <= last.Index: // both may descend from a marked entry that e would replace
			ifTraced++
		default:
			agreeing++
		}
	}
	if contradicted > proof.Quorum-grantsToHold {
		l.vetting.ban(leader, errContradictsGrant)
	} else if agreeing < grantsToHold && agreeing+ifTraced+retired >= grantsToHold {
		l.askForTrace(leader)
	}
	return agreeing >= grantsToHold
}

// dropAfter gives up entries that are not the ones which the seats noted. Some leader has lied, and perhaps not the present one.
func (l *Log) dropAfter(index uint64) {
	if index < l.wal.Last().Index {
		l.env.Log.Error("this replica's last entries are not the marked ones: a replica has lied, or its memory is bad", "after", index)
		l.wal.Forget(index + 1)
		l.rebuild()
	}
}
