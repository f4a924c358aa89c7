package datagramserver

import (
	"sync"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/internal/sys/udp"
)

const (
	// How often one request is answered at one address, however often it is repeated.
	maxNotices, maxFinals = 48, 5
	// minExpect is the wait for a notice that has no better guess.
	minExpect = 200 * time.Millisecond
)

// Exchange is one sealed request, from its first copy until no copy can be taken as new.
type Exchange struct {
	server        *Server
	key           datagram.AnswerKey
	born, staleAt time.Time

	mu sync.Mutex
	// first sent the first copy, and is told all news. other stands for any other port of its address,
	// as after a NAT's rebinding, and is told only when it asks. So a replayer can use up none of first's answers.
	first   listener
	other   listener
	reply   *dispatch.Reply // the latest, if any
	finalAt time.Time       // zero until reply is final
	queued  bool            // reply is a proof that waits for its turn
	// unquestioned is set from when a proof leaves at the pace until first asks for it again.
	unquestioned bool
	keptUntil    time.Time // when the phone has had its chance to ask for a final answer again
}

// listener is an address, and what it has been sent.
type listener struct {
	path   udp.Path
	proven bool
	// credit is the bytes that may still be sent, unless the address is proven.
	credit          int
	notices, finals uint8
}

// Deliver takes the acceptance or the final answer. It never blocks.
func (x *Exchange) Deliver(r dispatch.Reply) {
	if fuller := r.WithLateVotes(); fuller.Evidence != r.Evidence && fitsTwoDatagrams(&fuller) {
		r = fuller
	}
	final := r.Outcome != pb.Outcome_OUTCOME_ACCEPTED
	x.mu.Lock()
	x.reply = &r
	withItsRound := final && r.Accepted.Deadline != 0
	if final {
		x.finalAt, x.queued = time.Now(), withItsRound
		x.lingerAfter(x.finalAt)
	}
	proven := x.first.proven
	x.mu.Unlock()
	if sendersFault(r.Failure.GetRefusal()) {
		x.server.guard.waste(x.first.path.Remote, proven)
	}
	if withItsRound {
		x.server.outbox.addProof(x)
	} else {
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
	x.reply, x.first.finals, x.other.finals = nil, maxFinals, maxFinals
	return true
}

// repeat answers a further copy of the request. One from another port must have shown a cookie.
func (x *Exchange) repeat(a arrival, out *batch, now time.Time) {
	x.mu.Lock()
	defer x.mu.Unlock()
	to := &x.first
	if a.path.Remote != to.path.Remote {
		to = &x.other
		to.path = a.path
	}
	to.credit += datagram.Amplification * a.size
	to.proven = to.proven || a.proven
	if x.unquestioned && to == &x.first {
		x.unquestioned = false
		x.server.outbox.noteLost()
	}
	x.tell(to, out, now)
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
	x.unquestioned = x.tell(&x.first, out, now) && paced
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

// parts gives only a notice for a proof that waits, or asking again would pass the pace and double the proof.
func (x *Exchange) parts(to *listener, out *batch, now time.Time) []datagram.Part {
	final := !x.finalAt.IsZero() && !x.queued
	switch {
	case !final && to.notices < maxNotices:
		to.notices++
		return []datagram.Part{x.notice(now).Part()}
	case final && to.finals < maxFinals:
		to.finals++
		out.scratch = encodeFinal(out.scratch[:0], x.reply)
		if x.reply.Evidence == nil {
			return datagram.Split(out.scratch, 1)
		}
		// A proof goes in two parts even if one would hold it: either then tells
		// the phone that the other is lost, a round trip before any timer could.
		return datagram.Split(out.scratch, 2)
	}
	return nil
}

// notice expects the proof when the forecast does. Once that has passed, the waits
// double: the proof will be sent unasked, and a late round makes every phone ask at once.
func (x *Exchange) notice(now time.Time) datagram.Notice {
	waited := now.Sub(x.born)
	n := datagram.Notice{Expect: max(minExpect, waited/4)}
	if x.reply != nil {
		n.Accepted = x.reply.Accepted.Encode(new(pb.Acceptance))
		n.Expect = x.server.outbox.expectedWait(x.born) - waited
		if n.Expect <= 0 || x.queued {
			n.Expect = max(x.server.outbox.forecast.round, waited)
		}
	}
	n.Expect = min(n.Expect, datagram.MaxExpect)
	x.lingerAfter(now.Add(n.Expect))
	return n
}

// fitsTwoDatagrams reports whether r needs no more datagrams than the smallest proof.
// A third is more than a new address may be sent, and costs the phone a round trip.
func fitsTwoDatagrams(r *dispatch.Reply) bool {
	var a pb.StreamAnswer
	fillFinal(&a, r)
	return a.SizeVT() <= 2*(datagram.MaxSize-datagram.Part{}.AnswerSize())
}

func fillFinal(a *pb.StreamAnswer, r *dispatch.Reply) {
	*a = pb.StreamAnswer{Outcome: r.Outcome, Proof: r.Proof, Acceptance: r.Accepted.Encode(new(pb.Acceptance)), Failure: r.Failure, Pending: r.Pending}
	if r.Evidence != nil {
		a.AsOfRound, a.Checkpoint = r.Evidence.Round(), r.Evidence.Encoded
	}
}

func encodeFinal(dst []byte, r *dispatch.Reply) []byte {
	var a pb.StreamAnswer
	fillFinal(&a, r)
	dst = append(dst, make([]byte, a.SizeVT())...)
	_, _ = a.MarshalToSizedBufferVT(dst) // fails only on a short buffer
	return dst
}
