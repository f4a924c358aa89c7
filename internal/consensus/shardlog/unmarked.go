package shardlog

import (
	"slices"

	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/proof"
)

// neverMarked reports whether this replica leads, and can tell that an entry of its log is not marked.
// One of any five grants covers all that earlier terms marked or ever will, and this term marks only what Raft has committed.
func (l *Log) neverMarked(p proof.Position) bool {
	if l.leading == nil || p.Index <= max(l.commit, l.Marked().Index) {
		return false
	}
	return !slices.ContainsFunc(l.leading.mandate.Grants, func(g fence.Grant) bool { return g.Mark.Compare(p) >= 0 })
}

// checkUnmarked has a new leader with no followers read the entries that it would be the first to mark.
// A damaged one can be forgotten until then, and would afterwards stop the shard. With followers, a mark needs a second copy.
func (l *Log) checkUnmarked() {
	if len(l.names) > 1 {
		return
	}
	after := l.wal.Last().Index
	for p, _ := l.wal.At(after); l.neverMarked(p); p, _ = l.wal.At(after) {
		after--
	}
	l.readUnmarked(l.leading, after)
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
		if len(entries) == 0 { // by the next tick it is mended or forgotten
			l.env.After(tick, func() { l.readUnmarked(s, after) })
			return
		}
		l.readUnmarked(s, after+uint64(len(entries)))
	})
}
