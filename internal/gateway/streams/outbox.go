package streams

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/ancestry"
	"keelstone.example/keelstone/internal/gateway/clock"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/internal/gateway/fresh"
	"keelstone.example/keelstone/internal/gateway/netview"
	"keelstone.example/keelstone/internal/sys/prefetch"
	"keelstone.example/keelstone/internal/sys/runqueue"
	"keelstone.example/keelstone/proof"
)

// chunkSize is the usual size of a stream's message.
const chunkSize = 16 << 10

var chunkPool = sync.Pool{New: func() any { return new([chunkSize]byte) }}

// outbox is the sink of a stream. Answers are encoded straight into the
// messages that the stream's writer will send.
// What most answers need comes first, as a dispatcher prefetches only the start of a sink.
type outbox struct {
	owed   atomic.Int32 // requests without a final answer
	closed atomic.Bool  // written under mu
	writer *runqueue.Task
	timer  *time.Timer // wakes it
	// allBacklog counts the bytes of every stream's chunks.
	allBacklog *atomic.Int64
	// caller pays for them.
	caller   *access.Caller
	ancestry *ancestry.Table

	mu    sync.Mutex
	abort func() // makes the stream's reads and writes fail
	// Refusals have chunks of their own while others wait, and leave first: the client holds back only once it has one.
	chunks, refusals  []pb.Batch
	firstChunk        [1]pb.Batch   // room for those of a light stream
	backlog           int           // bytes of chunks, and of those being written
	due               clock.Instant // when the writer wakes
	refusalsDue       clock.Instant // when the latest were to leave
	acceptance        pb.Acceptance
	sentRounds        [pb.KeptCheckpoints]*netview.Round
	sentConfirmations [pb.KeptConfirmations]*fresh.Confirmation
	held              uint64 // see heldHash
}

func newOutbox(abort func(), allBacklog *atomic.Int64, from *access.Caller) *outbox {
	o := &outbox{abort: abort, allBacklog: allBacklog, caller: from, refusalsDue: clock.Already, writer: new(runqueue.Task)}
	o.chunks = o.firstChunk[:0]
	o.timer = time.AfterFunc(idleHeartbeatEvery, func() { o.writer.Wake() })
	o.wakeNow() // the first message is a heartbeat, which tells the client that the stream is open
	return o
}

func (o *outbox) Gone() bool { return o.closed.Load() }

// Prefetch fetches the place of the next answer.
func (o *outbox) Prefetch(bytes int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if n := len(o.chunks); n > 0 {
		last := o.chunks[n-1]
		prefetch.Bytes(last[len(last):min(len(last)+min(bytes, usualAnswer)+prefetch.Line, cap(last))])
	}
}

func (o *outbox) Withhold(id proof.Hash, stateProof []byte, _ clock.Instant) *pb.Failure {
	return o.caller.Withhold(id, stateProof)
}

// expect notes a request that will get a final answer, and returns how many are owed.
func (o *outbox) expect(now clock.Instant) int32 {
	owed := o.owed.Add(1)
	if owed == 1 {
		o.mu.Lock()
		o.wakeBy(now, heartbeatEvery)
		o.mu.Unlock()
	}
	return owed
}

func (o *outbox) Deliver(tag uint64, r dispatch.Reply, now clock.Instant, hold time.Duration) {
	o.caller.Note(r)
	r = r.WithLateVotes()
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed.Load() {
		return
	}
	a := &pb.StreamAnswer{Tag: tag, Outcome: r.Outcome, Proof: r.Proof, Failure: r.Failure, Pending: r.Pending}
	if r.Outcome == pb.Outcome_OUTCOME_ACCEPTED || r.Outcome == pb.Outcome_OUTCOME_EXPIRED {
		a.Acceptance = r.Accepted.Encode(&o.acceptance)
	}
	if r.Evidence != nil {
		a.AsOfRound = r.Evidence.Round()
		if !slices.Contains(o.sentRounds[:], r.Evidence) {
			copy(o.sentRounds[:], o.sentRounds[1:])
			o.sentRounds[len(o.sentRounds)-1], a.Checkpoint = r.Evidence, r.Evidence.Encoded
			a.HeldHash = o.heldHash(r.Evidence)
		}
	}
	if r.Confirmation != nil {
		a.NoncePath, a.Confirmation = r.NoncePath, o.unlessKept(r.Confirmation)
	}
	if r.Outcome == pb.Outcome_OUTCOME_REFUSED && len(o.chunks) > 1 {
		o.append(&o.refusals, a)
	} else {
		o.append(&o.chunks, a)
	}

	others := o.owed.Load() - 1
	if r.Outcome != pb.Outcome_OUTCOME_ACCEPTED {
		others = o.owed.Add(-1)
	}
	if others == 0 || len(o.chunks) > 1 {
		hold = 0 // there is nothing to share a write with, or no room for it
	}
	if why := r.Failure.GetRefusal(); len(o.chunks) == 1 && (why == pb.Refusal_REFUSAL_OVERLOADED || why == pb.Refusal_REFUSAL_RATE_LIMITED) {
		hold = o.holdRefusal(now, hold)
	}
	o.wakeBy(now, hold)
}

// refusalsEvery spaces the writes that a flood's refusals cause. A write costs more than all the rest of a refusal.
const refusalsEvery = 50 * time.Millisecond

// holdRefusal lets the first refusal go as it would, since that makes its client hold back. Those that follow it closely go together.
func (o *outbox) holdRefusal(now clock.Instant, hold time.Duration) time.Duration {
	if o.refusalsDue < now+wakeEvery { // their write may have been that early
		o.refusalsDue = max(now+hold, o.refusalsDue+refusalsEvery)
	}
	return o.refusalsDue - now
}

// unlessKept returns a confirmation's bytes, and notes them as sent, unless the client would find it among
// those that it keeps. That takes the newest with its root: two polls have one root if they have the same nonces.
func (o *outbox) unlessKept(c *fresh.Confirmation) []byte {
	kept := o.sentConfirmations[:] // newest first
	if i := slices.IndexFunc(kept, func(k *fresh.Confirmation) bool { return k != nil && k.Root == c.Root }); i >= 0 && kept[i] == c {
		return nil
	}
	copy(kept[1:], kept)
	kept[0] = c
	return c.Encoded
}

func (o *outbox) append(chunks *[]pb.Batch, a *pb.StreamAnswer) {
	// Enough for all but an unproven expiry's cut, which then grows the chunk.
	need := len(a.Proof) + len(a.Checkpoint) + len(a.Confirmation) + len(a.NoncePath) + 256
	if n := len(*chunks); n == 0 || len((*chunks)[n-1])+need > chunkSize {
		o.backlog += chunkSize
		all := o.allBacklog.Add(chunkSize)
		affordable := o.caller.Memory.Charge(chunkSize)
		scarce := all > maxBacklog || !affordable
		*chunks = append(*chunks, chunkPool.Get().(*[chunkSize]byte)[:0])
		if o.backlog > maxStreamBacklog || (scarce && o.backlog > access.FairBacklog) {
			cutOffTotal.Inc()
			o.closeLocked()
		}
	}
	last := &(*chunks)[len(*chunks)-1]
	*last = last.AppendAnswer(a)
}

// wakeEvery is the spacing of the moments at which writers wake, unless they must
// sooner. Each such moment wakes a thread, and has Go go through all its timers.
const wakeEvery = 1 << 22 * time.Nanosecond // about 4 ms

// wakeBy makes the writer run within wait. The caller holds mu.
func (o *outbox) wakeBy(now clock.Instant, wait time.Duration) {
	if wait <= 0 {
		o.wakeNow()
		return
	}
	due := now + wait
	if wait >= wakeEvery {
		due &^= wakeEvery - 1
	}
	if due < o.due {
		o.due = due
		o.timer.Reset(due - clock.Now())
	}
}

// wakeNow spares the timer. The caller holds mu.
func (o *outbox) wakeNow() {
	o.due = clock.Already
	o.writer.Wake()
}

// take moves the refusals and the oldest other chunk to an empty list, and schedules the next
// write. settled means that no answer is owed beyond these.
func (o *outbox) take(empty []pb.Batch, now clock.Instant) (chunks []pb.Batch, settled bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	oldest := min(len(o.chunks), 1)
	chunks = append(append(empty, o.refusals...), o.chunks[:oldest]...)
	o.chunks, o.refusals = slices.Delete(o.chunks, 0, oldest), nil
	more := len(o.chunks) > 0
	settled = !more && o.owed.Load() == 0
	wait := heartbeatEvery
	if more {
		wait = 0
	} else if settled {
		wait = idleHeartbeatEvery
	}
	if !o.closed.Load() {
		o.due = clock.Never
		o.wakeBy(now, wait)
	}
	return chunks, settled
}

// release takes back chunks that have been written, or never will be.
func (o *outbox) release(chunks []pb.Batch) {
	for i, chunk := range chunks {
		chunkPool.Put((*[chunkSize]byte)(chunk[:chunkSize]))
		chunks[i] = nil
	}
	o.allBacklog.Add(int64(-chunkSize * len(chunks)))
	o.caller.Memory.Refund(int64(chunkSize * len(chunks)))
	o.mu.Lock()
	o.backlog -= chunkSize * len(chunks)
	o.mu.Unlock()
}

// usualAnswer is about the bytes of an answer with its proof.
const usualAnswer = 1 << 10

// toSend estimates the bytes that the stream is still owed. They count only once a whole chunk
// waits: a light stream's are nearly empty, and its slow writes are those of a lossy link.
func (o *outbox) toSend() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.chunks) < 2 {
		return 0
	}
	return o.backlog + usualAnswer*int(o.owed.Load())
}

// isDue reports whether the time has come for a write.
func (o *outbox) isDue(now clock.Instant) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.due <= now
}

// flush wakes the writer now.
func (o *outbox) flush() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.wakeNow()
}

// close cuts the stream off. It never blocks.
func (o *outbox) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closeLocked()
}

func (o *outbox) closeLocked() {
	if !o.closed.Swap(true) {
		o.abort()
		o.wakeNow()
	}
}

// retire ends the outbox without cutting the stream off. abort is not called afterwards.
func (o *outbox) retire() {
	o.mu.Lock()
	o.closed.Store(true)
	o.abort = func() {}
	o.timer.Stop()
	chunks := slices.Concat(o.chunks, o.refusals)
	o.chunks, o.refusals = nil, nil
	o.mu.Unlock()
	o.release(chunks)
}
