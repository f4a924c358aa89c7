package shardlog

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// A learner's log takes no part in Raft. It copies the log of one replica at a time, a follower if it can, so it costs
// the leader nothing, and works while the shard has no leader. It takes nobody's word that an entry is marked: only certified
// rounds mark its entries. What it holds past those is some replica's log, as after any restart, so it can be opened as a replica's.

const (
	// outsider is a learner's number, which no replica has.
	outsider = roster.MaxReplicas
	// pullTime is what a source has for its answer, and this log for vetting it.
	pullTime = 2 * time.Second
	// dryTime without an entry that a seat has marked sends the learner to another source.
	dryTime = 500 * time.Millisecond
)

// learning is the state of a learner's copy.
type learning struct {
	begun  bool           // the host has a tree, so the log has a base
	turn   int            // of the source
	leader string         // the source that last said that it leads
	after  proof.Position // up to here the log agrees with the source's
	serial uint64         // of the Pull that is awaited, or zero
	sentAt time.Duration
	fedAt  time.Duration // when the source last supplied an entry, or was chosen

	wanted   proof.Position // a seat's mark that the log lacked
	vouched  uint64         // the highest index that it has told a seat that it holds
	markTerm uint64         // the highest in any seat's mark
	rivals   uint8          // a bit for each seat whose last mark has a position of this log, and another link
	trimmed  uint8          // a bit for each source in a row whose log starts too late

	// overrules has, for each seat whose last mark the log lacked, the first term whose entries that mark casts no doubt on.
	overrules [roster.Seats]uint64
}

func (s *learning) noteMark(seat int, mark proof.Position, held, reached bool) {
	s.rivals &^= 1 << seat
	switch {
	case held:
		s.overrules[seat] = 0
	case reached:
		s.rivals, s.overrules[seat] = s.rivals|1<<seat, mark.Term+1
	default:
		s.overrules[seat] = mark.Term
	}
	s.markTerm = max(s.markTerm, mark.Term)
	if held {
		s.vouched = max(s.vouched, mark.Index)
	} else {
		s.wanted = mark
	}
}

// keeps reports whether the learner must not replace an entry of its log. A replica may be let go because the learner has
// told five seats that it holds their marks, so a source's word is not enough for that. It takes three seats' marks.
func (s *learning) keeps(held proof.Position) bool {
	return held.Index <= s.vouched && fence.Vouched(s.overrules, cmp.Compare) <= held.Term
}

// Begin starts a learner's copy of the log. The host calls it once it has a tree, and has called Restore.
func (l *Log) Begin() { l.learning.begun = true }

func (l *Log) handleAsLearner(from roster.Node, m any) bool {
	pulled, taken := m.(*Pulled)
	if taken && from.Shard == l.config.Shard && !l.closed {
		l.onPulled(from, pulled)
		l.settle()
	}
	return taken
}

// source returns the replica to copy from. Those in this site come first, and the leader last.
func (l *Log) source() roster.Node {
	replicas := l.roster.NearestFirst(l.env.Name, l.roster.Replicas(l.config.Shard))
	if at := slices.IndexFunc(replicas, func(n roster.Node) bool { return n.Name == l.learning.leader }); at >= 0 {
		replicas = append(roster.Except(replicas, l.learning.leader), replicas[at])
	}
	return l.roster.LeaverInTurn(l.env.Name, replicas)[l.learning.turn%len(replicas)]
}

func (l *Log) tickLearner() {
	s, now := l.learning, l.env.Elapsed()
	l.commit = l.Marked().Index
	if p, damaged := l.wal.Damaged(); damaged {
		l.dropDamaged(p)
	}
	switch {
	case !s.begun || len(l.roster.Replicas(l.config.Shard)) == 0:
	case s.serial == 0:
		l.pull()
	case now-s.sentAt > pullTime:
		l.changeSource()
	}
}

// dropDamaged does without an entry. If a round has taken it, the host copies that round.
func (l *Log) dropDamaged(p proof.Position) {
	switch {
	case p.Index <= l.hostCut.Index:
		l.wal.Rebase(p)
	case p.Index > l.Marked().Index:
		l.wal.Forget(p.Index)
	default:
		l.behind(p)
	}
}

// changeSource goes on with the next replica, from the next tick. That one's log is compared from the last marked entry on.
func (l *Log) changeSource() {
	s := l.learning
	s.turn, s.serial, s.rivals, s.after, s.fedAt = s.turn+1, 0, 0, l.Marked(), l.env.Elapsed()
}

func (l *Log) pull() {
	s := l.learning
	if l.wal.Backlog() >= maxBacklog {
		return
	}
	if s.after.Index < l.Marked().Index || !l.wal.Contains(s.after) {
		s.after = l.Marked()
	}
	s.serial, s.sentAt = l.env.Rand().Uint64()|1, l.env.Elapsed()
	l.env.Send(l.source().Name, &Pull{Serial: s.serial, After: s.after})
}

func (l *Log) onPulled(from roster.Node, m *Pulled) {
	s := l.learning
	if m.Serial != s.serial || m.Serial == 0 || from.Index >= len(l.names) {
		return
	}
	if !m.Follows && s.after == l.Marked() && m.Base.Index > s.after.Index {
		l.noteTrimmed(from, m.Base)
	}
	entries, whole := m.entries(s.after.Index)
	if !m.Follows || !whole || !l.wal.Contains(s.after) || l.vetting.banned(from.Index) {
		l.changeSource()
		return
	}
	if s.trimmed = 0; s.after == l.wal.Base() {
		l.wal.LinkBase(m.Link)
	}
	if s.after.Index > l.certified() && m.Link != l.wal.Link(s.after.Index) {
		l.changeSource()
		return
	}
	start := s.after
	for _, e := range entries {
		l.vetting.add(from.Index, e.Data, func() {
			if m.Serial == s.serial && e.Index == s.after.Index+1 && l.learn(e, m.Last) {
				s.after, s.fedAt = e.Position, l.env.Elapsed()
			}
		})
	}
	l.vetting.add(from.Index, nil, func() {
		if m.Serial == s.serial {
			l.endPull(from, m, s.after != start)
		}
	})
}

// noteTrimmed has the host copy a later tree, once a source says twice that its log starts too late, and none between has served.
func (l *Log) noteTrimmed(from roster.Node, base proof.Position) {
	s, bit := l.learning, uint8(1)<<from.Index
	if s.trimmed&bit != 0 {
		// It asks for no more than the next entry, so a liar cannot name a cut that will never come.
		l.behind(proof.Position{Term: base.Term, Index: s.after.Index + 1})
	}
	s.trimmed |= bit
}

func (l *Log) endPull(from roster.Node, m *Pulled, fed bool) {
	s := l.learning
	s.serial = 0
	lacksMark := s.wanted != (proof.Position{})
	switch {
	case m.Leads && s.leader != from.Name:
		s.leader, s.turn = from.Name, -1
		l.changeSource()
	case s.after == m.Last && bits.OnesCount8(s.rivals) >= grantsToHold: // the source lies
		l.changeSource()
	case fed && s.after != m.Last:
		l.pull()
	case !fed && lacksMark && l.env.Elapsed()-s.fedAt > dryTime:
		l.changeSource()
	default:
		return
	}
	s.wanted = proof.Position{}
}

// learn stores the entry after s.after, unless it is there, and reports whether the log then has it. last is where the source's log ends.
func (l *Log) learn(e wal.Entry, last proof.Position) bool {
	s := l.learning
	before, held := l.wal.At(e.Index - 1)
	unchecked := e.Index-1 <= l.certified() // as in linksUp
	switch {
	case !held || before != s.after || e.Term < before.Term || !unchecked && e.Previous != l.wal.Link(before.Index):
		return false
	case l.wal.Contains(e.Position) && (e.Index <= l.certified() || e.Link == l.wal.Link(e.Index)):
		return true
	case e.Index <= l.Marked().Index || e.Term > max(s.markTerm, l.certifiedTerm) || e.Term > l.ceiling():
		return false
	case e.Index <= min(s.vouched, l.wal.Last().Index) && last.Compare(l.wal.Last()) < 0: // a stale log must not replace a mark
		return false
	}
	if old, replaces := l.wal.At(e.Index); replaces && s.keeps(old) {
		return false
	}
	if l.wal.Contains(e.Position) {
		l.wal.Forget(e.Index)
	}
	l.wal.RaiseTerm(e.Term)
	l.wal.Append(e)
	return true
}

// entries returns those that follow an index, and false if they are malformed or were damaged on their way.
func (m *Pulled) entries(after uint64) (entries []wal.Entry, whole bool) {
	data := m.Data
	for i, head := range m.Entries {
		size := int(head.Size)
		if i >= maxPulledEntries || size > min(len(data), MaxEntry) || head.Term == 0 || disk.Checksum(0, data[:size]) != head.Sum {
			return nil, false
		}
		e := wal.Entry{Position: proof.Position{Term: head.Term, Index: after + 1 + uint64(i)}, Sum: head.Sum}
		if size > 0 {
			e.Data = data[:size:size]
		}
		if !head.Unlinked {
			e = e.LinkedTo(head.Previous)
		}
		entries, data = append(entries, e), data[size:]
	}
	return entries, len(data) == 0
}
