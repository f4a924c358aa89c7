package shardlog

import (
	"math/bits"
	"time"

	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

const (
	fetchEvery = 100 * time.Millisecond
	fetchTime  = time.Second // to wait for silent peers before doing without an entry
)

// repairState is the search for an entry that this replica should have and does not.
type repairState struct {
	short   proof.Position // a mark that a claim found the log short of
	fetch   Fetch          // what is being sought; zero if nothing
	since   time.Duration
	askAt   time.Duration
	lacking uint8          // a bit for each peer that has no copy
	beyond  proof.Position // the base of a peer whose log starts after it
	lost    bool

	serving uint8 // a bit for each peer whose Fetch is being read
}

// blocksLeading is false for a log that is merely short: its claims are refused
// anyway, unless the mark was never noted by five and other certifiers answer.
func (r *repairState) blocksLeading() bool { return r.lost && !r.fetch.Peek }

func (l *Log) fellShort(need proof.Position) {
	if l.repair.short != need {
		l.env.Log.Warn("cannot lead: the log stops short of the mark", "held", l.wal.Last(), "mark", need)
	}
	l.repair.short = need
}

func (l *Log) wanted() Fetch {
	if p, ok := l.wal.Damaged(); ok {
		return Fetch{Position: p}
	}
	if short := l.repair.short; short.Compare(l.wal.Last()) > 0 {
		return Fetch{Position: short, Peek: true}
	}
	return Fetch{}
}

// mendOpening needs no peer, since the entry that opens a term is empty.
func (l *Log) mendOpening() {
	if p, damaged := l.wal.Damaged(); damaged {
		if before, _ := l.wal.At(p.Index - 1); before.Term != p.Term && l.wal.Mend(p, nil) {
			repairedEntries.Inc()
		}
	}
}

func (l *Log) tickRepair() {
	if l.learning != nil { // see dropDamaged
		return
	}
	l.mendOpening()
	r, now := &l.repair, l.env.Elapsed()
	if want := l.wanted(); want != r.fetch {
		*r = repairState{short: r.short, serving: r.serving, fetch: want, since: now}
		if want != (Fetch{}) && !want.Peek {
			l.env.Log.Error("a log entry is damaged; asking peers for it", "position", want.Position)
			damagedEntries.Inc()
		}
	}
	if r.fetch == (Fetch{}) || now < r.askAt {
		return
	}
	r.askAt = now + fetchEvery
	for _, peer := range l.peers() {
		l.env.Send(l.names[peer], new(r.fetch))
	}
	nowhere := bits.OnesCount8(r.lacking) == len(l.names)-1
	if r.fetch.Peek {
		l.setLost(nowhere)
	} else if nowhere || now-r.since >= fetchTime {
		l.doWithout(r.fetch.Position, nowhere)
	}
}

// reread tries this replica's own unreadable blocks again, now and then.
func (l *Log) reread() {
	d := &l.disk
	if d.rereading || l.env.Elapsed() < d.rereadAt {
		return
	}
	job := l.wal.Reread()
	if job == nil {
		return
	}
	d.rereading = true
	l.env.Go(job.Run, func() {
		d.rereading, d.rereadAt = false, l.env.Elapsed()+fetchTime
		if l.closed {
			return
		}
		if err := job.Done(); err != nil {
			l.fail(err)
		}
	})
}

// doWithout deals with a damaged entry that no peer has supplied.
func (l *Log) doWithout(p proof.Position, nowhere bool) {
	switch {
	case p.Index <= l.hostCut.Index: // the tree has it, so a follower can copy that in its place
		// The archive must do without it only if every copy is known to be bad, and it has had all that comes before.
		hopeless := nowhere && !l.wal.Unreadable(p) && l.hostLacks.Load() == p.Index
		if p.Index <= l.hold || hopeless {
			l.wal.Rebase(p)
		} else {
			l.withhold(p)
		}
		if p.Index > l.commit {
			l.rebuild()
		}
	case l.repair.beyond.Index >= p.Index: // a peer's tree has it
		l.behind(p) // not its base, which moves on while the tree is copied
	case len(l.names) == 1 && p.Index > l.Marked().Index && !l.neverMarked(p):
		l.awaitGrants()
	case nowhere && p.Index > l.Marked().Index, l.neverMarked(p):
		// If nobody else has it and it was marked after all, claims will find the log short.
		l.wal.Forget(p.Index)
		l.rebuild()
	default:
		l.setLost(nowhere)
	}
}

// withhold keeps a damaged entry that is held for the archive, and goes on seeking it in turn with any others.
func (l *Log) withhold(p proof.Position) {
	if p.Index > l.withheld.Index {
		l.withheld = p
	}
	l.repair.lost = false
	if l.env.Elapsed()-l.repair.since >= fetchTime {
		l.wal.Postpone()
	}
}

func (l *Log) reportLost(lost bool) {
	if lost && !l.repair.lost {
		l.env.Log.Error(ErrLost.Error(), "position", l.repair.fetch.Position)
	}
	l.repair.lost = lost
}

func (l *Log) setLost(lost bool) {
	l.reportLost(lost)
	if lost && l.leading != nil {
		l.stepDown("an entry is lost")
	}
}

func (l *Log) onFetch(peer int, f *Fetch) {
	answer := &Fetched{Position: f.Position, Base: l.wal.Base()}
	bit := uint8(1) << peer
	switch {
	case f.Peek:
		answer.Held = l.wal.Last().Compare(f.Position) >= 0
		if answer.Held {
			l.noteShorterPeer()
		}
		l.env.Send(l.names[peer], answer)
	case f.Position.Index <= answer.Base.Index || !l.wal.Contains(f.Position):
		l.env.Send(l.names[peer], answer)
	case l.repair.serving&bit == 0:
		l.repair.serving |= bit
		var entries []wal.Entry
		var err error
		l.env.Go(func() { entries, err = l.wal.Read(f.Position.Index-1, f.Position.Index, 0) }, func() {
			l.repair.serving &^= bit
			if l.closed || disk.CannotTell(err) { // "not held" would have the peer give the entry up
				return
			}
			answer.Base = l.wal.Base()
			if len(entries) == 1 && entries[0].Position == f.Position {
				answer.Held, answer.Data = true, entries[0].Data
			}
			l.env.Send(l.names[peer], answer)
		})
	}
}

func (l *Log) onFetched(peer int, f *Fetched) {
	r := &l.repair
	switch {
	case f.Position != r.fetch.Position:
	case !f.Held:
		r.lacking |= 1 << peer
		if f.Base.Index >= f.Position.Index {
			r.beyond = f.Base
		}
	case r.fetch.Peek:
		r.lacking &^= 1 << peer
	case l.wal.Mend(f.Position, f.Data):
		l.env.Log.Info("repaired a log entry", "position", f.Position, "from", l.names[peer])
		repairedEntries.Inc()
		l.tickRepair()
	}
}
