package shardlog

import (
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/proof"
)

// neverMarked reports whether this replica leads, and can tell that an entry of its log is not marked.
// One of any five grants covers all that earlier terms marked or ever will, and this term marks only what its marker is given.
func (l *Log) neverMarked(p proof.Position) bool {
	s := l.leading
	if s == nil || p.Index <= max(s.marker.Requested(), l.Marked().Index) {
		return false
	}
	return s.candidacy.Mandate(func(g fence.Grant) bool { return g.Mark.Compare(p) < 0 }) != nil
}

// awaitGrants keeps a lone replica's damaged entry, which may be marked. The five grants that elected it may include
// those of the only two certifiers that noted the entry. So it leads on, marks nothing, and asks the other two.
func (l *Log) awaitGrants() {
	if l.leading != nil {
		l.leading.candidacy.Ask()
	}
	l.reportLost(l.leading != nil && l.env.Elapsed()-l.repair.since >= fetchTime)
}

// checkUnmarked has a new leader with no followers read the entries that it does not know to be marked.
// A damaged one can be forgotten until then, and would afterwards stop the shard. With followers, a mark needs a second copy.
func (l *Log) checkUnmarked() {
	if len(l.names) == 1 {
		l.readUnmarked(l.leading, l.Marked().Index)
	}
}

func (l *Log) readUnmarked(s *leadState, after uint64) {
	if l.leading != s {
		return
	}
	last := l.wal.Last().Index
	for after = max(after, l.Marked().Index); after < last; after++ {
		if _, cached := l.wal.Cached(after + 1); !cached {
			break
		}
	}
	if s.checking = after < last; !s.checking {
		return // the next tick asks for the mark
	}
	var entries []wal.Entry
	l.env.Go(func() { entries, _ = l.wal.Read(after, last, maxRead) }, func() {
		if len(entries) == 0 { // until it is mended, forgotten or known to be marked
			l.env.After(tick, func() { l.readUnmarked(s, after) })
			return
		}
		l.readUnmarked(s, after+uint64(len(entries)))
	})
}
