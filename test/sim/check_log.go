package sim

import (
	"bytes"
	"maps"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/proof"
)

// shardLog is what the wire shows of one shard's log. It checks that a term has
// one leader, a position one entry, and that a marked entry never changes.
type shardLog struct {
	run     *run
	leaders map[uint64]*life
	sums    map[proof.Position]uint32
	forged  map[proof.Position]bool // a leader that lies has sent other data there too
	marked  face
	faces   []face // of twins, each of whose logs may differ

	last   proof.Position              // the highest entry that a leader has sent
	synced map[*machine]proof.Position // acknowledged, with the leader's term
	downAt time.Duration
}

// face is the spends of marked entries, by index.
type face map[uint64][]byte

// spendAt returns the spend in a slot of an entry, or nil if there is none.
func (f face) spendAt(index uint64, slot int) spendbatch.Spend {
	for i, spend := range spendbatch.Batch(f[index]).All() {
		if i == slot {
			return spend
		}
	}
	return nil
}

func (r *run) logOf(shard uint16) *shardLog {
	if r.logs[shard] == nil {
		r.logs[shard] = &shardLog{
			run: r, leaders: map[uint64]*life{}, sums: map[proof.Position]uint32{}, forged: map[proof.Position]bool{},
			marked: face{}, synced: map[*machine]proof.Position{},
		}
	}
	return r.logs[shard]
}

func (l *shardLog) failf(check, format string, args ...any) {
	if l.run.plan.mode != twoFaced { // twins keep two logs
		l.run.failf(check, format, args...)
	}
}

func (l *shardLog) leads(m *machine, term uint64) {
	switch first := l.leaders[term]; {
	case first == nil:
		l.leaders[term] = m.life
		l.run.saw("elections")
	case first != m.life:
		l.failf("two-leaders", "%s and %s both lead term %d", first.m, m, term)
	}
}

func (l *shardLog) appended(from *machine, a *shardlog.Append) {
	l.leads(from, a.Term)
	if a.EntryTerm == 0 {
		return
	}
	at := proof.Position{Term: a.EntryTerm, Index: a.After + 1}
	if l.forged[at] { // an honest follower of a liar passes it on
		return
	}
	if sum, seen := l.sums[at]; seen {
		if sum != a.Sum {
			l.failf("two-entries", "%s sent another entry at %v", from, at)
		}
		return
	}
	l.sums[at] = a.Sum
	if at.Compare(l.last) > 0 {
		l.last = at
	}
	l.run.spends.logged(ledger.SpendsOf(a.Data), func(s *spend) *int { return &s.appended })
}

func (l *shardLog) signalled(from *machine, s *shardlog.Signal) {
	if s.Type == pb.MsgAppResp && !s.Reject {
		l.synced[from] = proof.Position{Term: s.Term, Index: s.Index}
	}
}

func (l *shardLog) streamed(from *machine, a *wire.Ahead) {
	if from.face != nil {
		from.face[a.Index] = a.Data
	}
	switch first := l.marked[a.Index]; {
	case first == nil:
		l.marked[a.Index] = a.Data
		l.run.spends.logged(a.Data, func(s *spend) *int { return &s.streamed })
	case !bytes.Equal(first, a.Data):
		l.failf("marked-entry-changed", "%s has other spends in marked entry %d", from, a.Index)
	}
}

// fork gives a twin a log of its own, which starts as a copy of another's.
func (l *shardLog) fork(m *machine, from face) {
	if from == nil {
		from = l.marked
	}
	m.face = maps.Clone(from)
	l.faces = append(l.faces, m.face)
}
