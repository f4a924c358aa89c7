package machine

import (
	"sync"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
)

// pace sends a stream's requests in turn, once its token's rate limit has refused one. No gateway says what
// that rate is, so each second it sends a quarter more than was served, or twice as many if none was refused.
type pace struct {
	mu sync.Mutex
	// rate is the turns that come in the second from began. It is zero while nothing is paced.
	rate  int64
	began Time
	// Turns are numbered from 1. Those up to passed came before this second.
	issued, passed int64
	// Of this second, and of the one before.
	served, servedBefore int64
	refused              bool
}

// advance begins a new second, if it is time. The caller holds mu.
func (p *pace) advance(now Time) {
	if now < p.began+time.Second {
		return
	}
	p.passed = min(p.passed+p.rate, p.issued)
	switch {
	case p.refused:
		p.rate = p.measured()
	case p.passed == p.issued:
		p.rate = 0
	default:
		p.rate *= 2
	}
	p.began, p.served, p.servedBefore, p.refused = now, 0, p.served, false
}

// measured takes the better of two seconds, as answers come in bunches.
func (p *pace) measured() int64 { return 1 + max(p.served, p.servedBefore)*5/4 }

func (p *pace) noteServed(now Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.advance(now)
	p.served++
}

func (p *pace) noteRefused(now Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.advance(now)
	if p.rate == 0 {
		p.rate, p.began = p.measured(), now
	}
	p.refused = true
}

// wait returns when to ask again, or now if the turn has come. It draws a turn if that is zero.
func (p *pace) wait(now Time, turn *int64) Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.advance(now)
	if p.rate == 0 {
		return now
	}
	if *turn == 0 {
		p.issued++
		*turn = p.issued
	}
	ahead := min(*turn-p.passed, p.rate)
	return max(now, p.began+time.Duration(ahead*1000/p.rate)*time.Millisecond)
}

// isPaced reports whether the request waits for its turn. One that must hear by a deadline does not.
func (r *Request) isPaced() bool { return r.carrier == Stream && !r.isUrgent() }

// awaitsTurn reports whether the stream's pace puts the next try off.
func (r *Request) awaitsTurn(now Time) bool {
	at := r.client.pace.wait(now, &r.turn)
	if r.turn != 0 && r.ask.Patient {
		r.giveUp = max(r.giveUp, Time(r.client.answeredAt.Load())+r.ask.Timeout)
	}
	if at == now {
		return false
	}
	if r.refusal == 0 {
		r.refusal = pb.Refusal_REFUSAL_RATE_LIMITED // in the gateway's name
	}
	r.nextAt = at
	if r.isTooLate(at) {
		r.giveUpSending()
	}
	return true
}
