package shardlog

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/proof"
)

// After a leader has lied, a follower may hold another branch of that term than the next leader. It cannot see where the two part,
// and a marked entry may lie before that. If it dropped its entries on a leader's word, a liar could show each follower the
// marks of the other's branch, and so rob both. So it asks for the digests that lead to the marks, and drops only what those contradict.

const (
	traceStep     = 8 + sha256.Size
	maxTraceSteps = 1 << 16
)

// TraceRequest asks the leader for a Trace from the follower's mark.
type TraceRequest struct{ After uint64 }

// Trace leads from an entry of the leader's log to the marks in its grants. Its data has the term and the digest of each later entry.
type Trace struct {
	Term     uint64 // the leader's
	After    uint64
	Previous proof.Hash // the link of After
	wire.Bulk
}

func appendStep(steps []byte, term uint64, digest proof.Hash) []byte {
	return append(binary.BigEndian.AppendUint64(steps, term), digest[:]...)
}

func (l *Log) askForTrace(leader int) {
	l.env.Send(l.names[leader], &TraceRequest{After: l.Marked().Index})
}

// onTraceRequest answers one request of a follower at a time. One whose mark is before the log's base must wait for the rounds.
func (l *Log) onTraceRequest(peer int, request *TraceRequest) {
	s := l.leading
	if s != nil && l.grantRetired() {
		l.stepDown("a follower needs grants in place of a retired key's")
		return
	}
	if _, held := l.wal.At(request.After); s == nil || s.tracing[peer] || !held {
		return
	}
	trace := &Trace{Term: l.Claim().Term, After: request.After, Previous: l.wal.Link(request.After)}
	upTo := trace.After
	for _, g := range s.mandate.Grants {
		if l.holds(g) {
			upTo = max(upTo, min(g.Noted.Index, trace.After+maxTraceSteps))
		}
	}
	s.tracing[peer] = true
	l.env.Go(func() {
		for after := trace.After; after < upTo; {
			entries, _ := l.wal.Read(after, upTo, maxRead)
			if len(entries) == 0 { // it is being mended, and the follower asks again
				return
			}
			if after == trace.After { // at a certified cut, a log may go on from a liar's other branch
				trace.Previous = entries[0].Previous
			}
			for _, e := range entries {
				trace.Data, after = appendStep(trace.Data, e.Term, sha256.Sum256(e.Data)), e.Index
			}
		}
		l.env.Send(l.names[peer], trace)
	}, func() { s.tracing[peer] = false })
}

// onTrace keeps as much of the log as is on the way to three of the leader's grants. That includes all that is marked.
func (l *Log) onTrace(leader int, t *Trace) {
	marked := l.Marked().Index
	current := t.Term >= l.wal.Term() && t.Term > l.wal.Last().Term && l.mandated(leader, t.Term)
	if !current || t.After != marked || len(t.Data)%traceStep != 0 || len(t.Data) > maxTraceSteps*traceStep {
		return
	}
	if marked > l.certified() && t.Previous != l.wal.Link(marked) {
		return
	}
	tips := []fence.Tip{{Index: marked, Link: t.Previous}}
	for step := range slices.Chunk(t.Data, traceStep) {
		tips = append(tips, tips[len(tips)-1].Next(binary.BigEndian.Uint64(step), proof.Hash(step[8:])))
	}
	reached := 0
	for _, g := range l.mandates[leader].Grants {
		if l.holds(g) && g.Noted.Index <= marked || g.Noted != nil && slices.Contains(tips[1:], *g.Noted) {
			reached++
		}
	}
	if reached < grantsToHold {
		return
	}
	kept := marked
	for _, tip := range tips[1:] {
		if l.wal.Tip(tip.Index) == tip {
			kept = tip.Index
		}
	}
	l.dropAfter(kept)
}
