package datagramserver

import (
	"sync"
	"sync/atomic"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/beat"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/internal/sys/prefetch"
	"keelstone.example/keelstone/internal/sys/udp"
)

const (
	// How often one request is answered at its first address, however often it is repeated.
	maxNotices, maxFinals = 48, 5
	// minExpect is the wait for a notice that has no better guess.
	minExpect = 200 * time.Millisecond
	// unfitExpect bounds the wait for an acceptance at a gateway that is cut off. The cure is often
	// a restart, which tells no phone. So each must soon ask again, to find that its request is gone.
	unfitExpect = 500 * time.Millisecond
	// calledMargin is added to the forecast for a phone that has waited for its turn. Rounds
	// are uneven in a sale, and a late one would have them all ask again on a link with little to spare.
	calledMargin = 500 * time.Millisecond
)

// Exchange is one sealed request, from its first copy until no copy can be taken as new.
type Exchange struct {
	server        *Server
	key           datagram.AnswerKey
	born, staleAt time.Time
	trip          time.Duration // from its Key to its Request, or zero
	tokenless     bool
	// taken is set from when the Backend takes the request until its first repeat.
	taken atomic.Bool
	// reassured is set once the phone needs no notice to know that its Request has arrived.
	reassured atomic.Bool

	mu sync.Mutex
	// first sent the first copy, and is told all news. others are told only when they ask, so a replayer can use up none of first's answers.
	first    listener
	others   *others         // nil until one has asked
	reply    *dispatch.Reply // the latest, if any
	heldHash []byte          // goes with its checkpoint
	finalAt  time.Time       // zero until reply is final
	queued   bool            // reply is a proof that waits for its turn
	// missedAt is set from when a proof leaves at the pace until first asks for it again.
	// A repeat that comes any sooner has crossed with the proof, and shows no loss.
	missedAt  time.Time
	quiet     bool      // its phone wants no notice unless it asks again
	called    bool      // its phone has waited for a turn
	gathered  bool      // it is a spend that may wait for its shard's beat
	guessed   bool      // the time in the last notice rested on no forecast
	keptUntil time.Time // when the phone has had its chance to ask for a final answer again
}

// listener is an address, and what it has been sent.
type listener struct {
	path   udp.Path
	proven bool
	// credit is the bytes that may still be sent, unless the address is proven.
	credit          int
	notices, finals uint8
}

// keepQuiet leaves out the notice if the phone does not want it, and its Key has told it to ask again at asksAt.
func (x *Exchange) keepQuiet(asksAt time.Time, asked *pb.StreamRequest) {
	x.gathered = len(asked.Spend) > 0 && asked.Tag != datagram.Prompt
	if x.quiet = !asksAt.IsZero() && asked.Tag == datagram.Quiet; x.quiet {
		x.lingerAfter(asksAt)
		x.reassured.Store(true)
	}
}

// Taken notes that the request is within its caller's limits, and has been admitted.
func (x *Exchange) Taken() { x.taken.Store(true) }

// Called notes that the phone has waited for its turn. Its first notice then says when to expect the proof, and is its only one.
func (x *Exchange) Called() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.called = x.gathered
}

// Deliver takes the acceptance or the final answer. It never blocks.
func (x *Exchange) Deliver(r dispatch.Reply) { x.DeliverLinked(r, nil) }

// DeliverLinked is Deliver, with what the gateway says of the round that the phone holds.
func (x *Exchange) DeliverLinked(r dispatch.Reply, heldHash []byte) {
	heldHash = heldHash[:min(len(heldHash), pb.HeldHashSize)] // those of later rounds could cost a datagram
	final := r.Outcome != pb.Outcome_OUTCOME_ACCEPTED
	x.reassured.Store(true)
	x.mu.Lock()
	r = x.first.withVotesThatFit(r, heldHash)
	if x.reply == nil {
		x.reply = new(dispatch.Reply)
	}
	*x.reply, x.heldHash = r, heldHash
	withItsRound := final && r.Accepted.Deadline != 0
	if final {
		x.finalAt, x.queued = time.Now(), withItsRound
		x.lingerAfter(x.finalAt)
	}
	proven, quiet := x.first.proven, x.quiet || x.called && x.first.notices == 1
	x.mu.Unlock()
	if sendersFault(r.Failure.GetRefusal()) {
		x.server.guard.waste(x.first.path.Remote, proven)
	}
	if withItsRound {
		x.server.outbox.addProof(x)
	} else if final || !quiet {
		x.server.outbox.addPrompt(x)
	}
}

func sendersFault(why pb.Refusal) bool {
	return why == pb.Refusal_REFUSAL_INVALID || why == pb.Refusal_REFUSAL_UNAUTHORIZED || why == pb.Refusal_REFUSAL_RATE_LIMITED
}

// lingerAfter keeps the final answer for a phone that may miss it at t. The caller holds mu.
func (x *Exchange) lingerAfter(t time.Time) {
	if until := t.Add(linger); until.After(x.keptUntil) {
		x.keptUntil = until
	}
}

// over reports whether the exchange has nothing more to say, and then lets go of its proof.
func (x *Exchange) over(now time.Time) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.finalAt.IsZero() || x.queued || now.Before(x.keptUntil) {
		return false
	}
	x.reply, x.first.finals, x.others = nil, maxFinals, nil
	return true
}

// repeat answers a further copy of the request from its first sender.
func (x *Exchange) repeat(a arrival, out *batch, now time.Time) {
	x.mu.Lock()
	defer x.mu.Unlock()
	to := &x.first
	to.credit += datagram.Amplification * a.size
	to.proven, x.quiet = to.proven || a.proven, false
	if !x.missedAt.IsZero() && !now.Before(x.missedAt) {
		x.missedAt = time.Time{}
		x.server.outbox.noteLost()
	}
	if x.taken.Swap(false) {
		x.server.backend.Repeated()
	}
	x.tell(to, out, now)
}

// prefetch comes a little before push.
func (x *Exchange) prefetch() {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.reply != nil {
		prefetch.Bytes(x.reply.Proof)
	}
}

// push sends news that has had its turn in the outbox.
func (x *Exchange) push(out *batch, now time.Time) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.first.finals > 0 {
		return // it went in the turn of a notice that was still waiting, or the phone has asked for it
	}
	paced := x.queued
	x.queued = false
	x.lingerAfter(now)
	if x.tell(&x.first, out, now) && paced {
		x.missedAt = now.Add(x.trip)
	}
	if x.quiet && !paced { // it waited for no round, and nor should a phone that misses it
		out.message(x.first.path, datagram.Message{Kind: datagram.Reminder, ID: x.key.ID})
	}
}

// tell adds to out the most that can be said so far. If that is more than the
// address may be sent, it is asked to prove itself, and tell returns false. The caller holds mu.
func (x *Exchange) tell(to *listener, out *batch, now time.Time) bool {
	parts, size := x.parts(to, out, now), 0
	for _, p := range parts {
		size += p.AnswerSize()
	}
	paid := to.pay(size)
	if paid {
		for _, p := range parts {
			out.answer(to.path, &x.key, p)
		}
		return true
	}
	paid = to.pay(datagram.HeaderSize)
	if paid {
		out.retry(to.path, x.key.ID, now)
	}
	return false
}

// pay takes bytes from what the address may be sent, and reports whether it had them.
func (l *listener) pay(size int) bool {
	if !l.proven && size > l.credit {
		return false
	}
	l.credit -= size
	return true
}

// hasFinal is false of a proof that waits, or asking again would pass the pace and double the proof.
func (x *Exchange) hasFinal() bool { return !x.finalAt.IsZero() && !x.queued }

func (x *Exchange) parts(to *listener, out *batch, now time.Time) []datagram.Part {
	final := x.hasFinal()
	switch {
	case !final && to.notices < maxNotices:
		to.notices++
		return append(out.parts[:0], x.notice(now).Part())
	case final && to.finals < maxFinals:
		room := to.room()
		if x.guessed {
			room = 0 // the gateway is nearly idle, and either of two parts shows the other's loss long before that time
		}
		to.finals++
		out.scratch = appendFinal(out.scratch[:0], x.reply, x.heldHash)
		return datagram.Split(out.parts[:0], out.scratch, room)
	}
	return nil
}

// room is the largest datagram for the next copy of the final answer. A narrow IPv4 path
// fragments a large one, but IPv6 drops it. So do some firewalls, and a later copy allows for those.
func (l *listener) room() int {
	if l.finals == 0 && l.path.Remote.Addr().Is4() {
		return datagram.MaxWholeSize
	}
	return datagram.MaxSize
}

func (l *listener) datagramsFor(r *dispatch.Reply, heldHash []byte) int {
	whole := sizing.Get().(*[]byte)
	defer sizing.Put(whole)
	*whole = appendFinal((*whole)[:0], r, heldHash)
	var parts [datagram.MaxParts]datagram.Part
	return len(datagram.Split(parts[:0], *whole, l.room()))
}

// withVotesThatFit gives an answer all its votes. Only a confirmed "unspent", which is
// of no use later, leaves out those past the fifth if they would cost a datagram.
func (l *listener) withVotesThatFit(r dispatch.Reply, heldHash []byte) dispatch.Reply {
	if r.Confirmation == nil {
		return r.WithLateVotes()
	}
	full, lean := r.WithLateVotes(), r.WithFiveVotes()
	if full.Evidence == lean.Evidence || l.datagramsFor(&full, heldHash) == l.datagramsFor(&lean, heldHash) {
		return full
	}
	return lean
}

var sizing = sync.Pool{New: func() any { return new([]byte) }}

// notice expects the proof when the forecast does. Once that has passed, the waits
// double: the proof will be sent unasked, and a late round makes every phone ask at once.
func (x *Exchange) notice(now time.Time) datagram.Notice {
	waited := now.Sub(x.born)
	// A late reply from the shard is often stuck in a full link, which repeats would keep full.
	n := datagram.Notice{Expect: max(minExpect, 3*waited)}
	if x.gathered { // or the phone would ask again just before its acceptance came
		n.Expect = max(minExpect+beat.LongestGap, 3*waited)
	}
	unfit := x.server.backend.Unfit()
	if unfit {
		n.Expect = min(n.Expect, unfitExpect)
	}
	if x.reply != nil {
		n.Accepted = x.reply.Accepted.Encode(new(pb.Acceptance))
	}
	if x.reply != nil || x.called && !unfit {
		wait, known := x.server.outbox.expectedWait(x.born)
		if x.called {
			wait += calledMargin
		}
		n.Expect, x.guessed = wait-waited, !known
		if n.Expect <= 0 || x.queued {
			n.Expect = max(x.server.outbox.forecast.round, waited)
		}
	}
	n.Expect = min(n.Expect, datagram.MaxExpect)
	x.lingerAfter(now.Add(n.Expect))
	return n
}

func appendFinal(dst []byte, r *dispatch.Reply, heldHash []byte) []byte {
	a := pb.StreamAnswer{Outcome: r.Outcome, Proof: r.Proof, Acceptance: r.Accepted.Encode(new(pb.Acceptance)), Failure: r.Failure, Pending: r.Pending, HeldHash: heldHash}
	if r.Confirmation != nil {
		a.Confirmation, a.NoncePath = r.Confirmation.Encoded, r.NoncePath
	}
	if r.Evidence == nil {
		return datagram.AppendFinal(dst, &a, nil, r.ID)
	}
	checkpoint := r.Evidence.Checkpoint()
	return datagram.AppendFinal(dst, &a, &checkpoint, r.ID)
}
