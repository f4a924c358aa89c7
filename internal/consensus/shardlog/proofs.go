package shardlog

import (
	"slices"

	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/proof"
)

// A follower takes an entry for marked only on five seats' signed notes of links that its own log has, or on a certified round.
// So whatever else a leader feeds it, the host never reads that, no cut over it is cosigned, and the next leader replaces it.

// maxProofs bounds those that wait for their entries, which they overtake. Beyond it the newest gives way.
const maxProofs = 64

// renewTicks is how long the seats get to renew a proof that needs a retired key.
const renewTicks = 20

// reviewProof ends a term whose proof stays of no use to others. It does not wait for the
// marks to go unanswered, since two liars can make up five answers with old or false notes.
func (l *Log) reviewProof() {
	s := l.leading
	if s.ticks%renewTicks != 0 {
		return
	}
	before := s.stranded
	if s.stranded = s.marker.Stranded(); s.stranded && before {
		l.stepDown("the proof of its last mark needs a retired key")
	}
}

// sendProof follows each mark, and each heartbeat whose answer shows that a follower lacks one.
func (l *Log) sendProof(peer int) {
	if p := l.leading.marker.Proof(); p != nil {
		l.env.Send(l.names[peer], p)
	}
}

func (l *Log) onProof(peer int, p *fence.Proof) {
	if l.leading != nil || p.Term < l.wal.Term() || !l.mandated(peer, p.Term) {
		return
	}
	l.proofs = slices.DeleteFunc(l.proofs, func(old *fence.Proof) bool {
		return old.Term != p.Term || slices.ContainsFunc(old.Notes, func(n fence.SeatNote) bool { return n.Index <= l.Marked().Index })
	})
	l.proofs = append(l.proofs[:min(len(l.proofs), maxProofs-1)], p)
	l.markProved()
}

// markProved verifies the newest proof that the log has reached, unless that is marked already, and drops those before it.
func (l *Log) markProved() {
	held := func(p proof.Position) (proof.Hash, bool) { return l.wal.Link(p.Index), l.wal.Contains(p) }
	unmarked := func(p proof.Position) (proof.Hash, bool) {
		link, held := held(p)
		return link, held && p.Index > l.Marked().Index
	}
	for i, p := range slices.Backward(l.proofs) {
		if p.Within(held) {
			l.proofs = slices.Delete(l.proofs, 0, i+1)
			l.mark(p.Marked(l.env.Network.ID, l.rosterWithCommittee(), l.config.Shard, unmarked))
			return
		}
	}
}
