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
	// How often one request is answered, however often it is repeated.
	maxNotices, maxFinals = 48, 5
	// certifyTime is about how long after a round's close its proofs have come.
	certifyTime = 120 * time.Millisecond
	// minExpect is the wait for a notice that has no better guess.
	minExpect = 200 * time.Millisecond
)

// Exchange is one sealed request, from its first copy until no copy can be taken as new.
type Exchange struct {
	server        *Server
	key           datagram.AnswerKey
	path          udp.Path // of the first copy; the only one that is answered
	born, staleAt time.Time

	mu     sync.Mutex
	proven bool
	// credit is the bytes that may still be sent, unless the address is proven.
	credit          int
	reply           *dispatch.Reply // the latest, if any
	finalAt         time.Time       // zero until reply is final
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
	if final {
		x.finalAt = time.Now()
	}
	proven := x.proven
	x.mu.Unlock()
	if sendersFault(r.Failure.GetRefusal()) {
		x.server.guard.waste(x.path.Remote, proven)
	}
	x.server.outbox.add(x, final && r.Accepted.Deadline != 0)
}

func sendersFault(why pb.Refusal) bool {
	return why == pb.Refusal_REFUSAL_INVALID || why == pb.Refusal_REFUSAL_UNAUTHORIZED || why == pb.Refusal_REFUSAL_RATE_LIMITED
}

// over reports whether the exchange has nothing more to say, and then lets go of its proof.
func (x *Exchange) over(now time.Time) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.finalAt.IsZero() || now.Sub(x.finalAt) < linger {
		return false
	}
	x.reply, x.finals = nil, maxFinals
	return true
}

// hear counts a further copy of the request from the exchange's own address.
func (x *Exchange) hear(size int, proven bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.credit += datagram.Amplification * size
	x.proven = x.proven || proven
}

// tell adds to out the most that can be said so far. If that is more than the
// address may be sent, it is asked to prove itself.
func (x *Exchange) tell(out *batch, now time.Time) {
	x.mu.Lock()
	defer x.mu.Unlock()
	parts, size := x.parts(out, now), 0
	for _, p := range parts {
		size += p.AnswerSize()
	}
	paid := x.pay(size)
	if paid {
		for _, p := range parts {
			out.answer(x.path, &x.key, p)
		}
		return
	}
	paid = x.pay(datagram.HeaderSize)
	if paid {
		out.retry(x.path, x.key.ID, now)
	}
}

// pay takes bytes from what the address may be sent, and reports whether it had them.
func (x *Exchange) pay(size int) bool {
	if !x.proven && size > x.credit {
		return false
	}
	x.credit -= size
	return true
}

func (x *Exchange) parts(out *batch, now time.Time) []datagram.Part {
	switch {
	case x.finalAt.IsZero() && x.notices < maxNotices:
		x.notices++
		return []datagram.Part{x.notice(now).Part()}
	case !x.finalAt.IsZero() && x.finals < maxFinals:
		x.finals++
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

// notice expects the proof a round after the request came. Once that has passed, the waits grow with the delay.
func (x *Exchange) notice(now time.Time) datagram.Notice {
	waited := now.Sub(x.born)
	n := datagram.Notice{Expect: max(minExpect, waited/4)}
	if x.reply != nil {
		n.Accepted = x.reply.Accepted.Encode(new(pb.Acceptance))
		if left := x.server.round + certifyTime - waited; left > 0 {
			n.Expect = left
		}
	}
	n.Expect = min(n.Expect, datagram.MaxExpect)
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
