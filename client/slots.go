package client

import (
	"context"
	"errors"
	"slices"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/client/machine"
	"keelstone.example/keelstone/proof"
)

// This file runs the machines of a stream's requests, with no goroutine, timer or allocation for any one.

// tickEvery is the least time between two scans for requests that are due.
const tickEvery = 50 * time.Millisecond

// slot holds one pending request of a Stream, and is used again for a later one.
type slot struct {
	request
	index int
	tag   uint64 // the caller's
	sends uint32
	tries []streamTry // by the machine's numbers
	// firstTries holds tries while there is only one, which saves a cache miss for each answer.
	firstTries [1]streamTry
	// held is set while it waits for its entry in the record. Its machine has not started.
	held bool
	// found is the result, if no answer brought it.
	found *Result
}

// streamTry is a try on a link, unless that is nil.
type streamTry struct {
	link *link
	// wireTag is zero until it is sent. Then it is the slot's index, and above
	// that a count of sends, so that a late answer matches nothing.
	wireTag uint64
	nonce   proof.Nonce // if it was sent as a lookup
}

func (s *Stream) add(tag uint64, r *request) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return ErrClosed
	}
	if len(s.free) == 0 {
		if len(s.slots) >= s.options.MaxPending {
			return ErrBacklog
		}
		p := &slot{index: len(s.slots)}
		p.tries = p.firstTries[:0]
		s.slots, s.free, s.wakes = append(s.slots, p), append(s.free, p), append(s.wakes, machine.Never)
	}
	p := s.free[len(s.free)-1]
	s.free = s.free[:len(s.free)-1]
	r.Request = p.Request // for its memory
	p.request, p.tag, p.found = *r, tag, nil
	if s.client.enter(&p.request); p.entered != nil {
		p.endBy = time.Now().Add(s.client.options.Timeout)
		s.hold(p)
		return nil
	}
	s.begin(p)
	if p.Ending.Outcome != machine.Unfinished { // this may be within OnResult, so the timer's goroutine reports it
		s.wakeBy(s.now)
	}
	return nil
}

// begin starts a slot's machine. The caller holds mu.
func (s *Stream) begin(p *slot) {
	p.start(s.route, &machine.Ask{Carrier: machine.Stream, Timeout: s.client.options.Timeout, Patient: s.client.patient})
	s.now = p.began.Sub(s.client.born)
	s.act(p)
}

// hold keeps a spend back until its entry is in the record. Those of one write share a goroutine. The caller holds mu.
func (s *Stream) hold(p *slot) {
	entries, until := p.entered, p.endBy
	p.held, s.held[entries] = true, append(s.held[entries], p)
	if len(s.held[entries]) > 1 {
		return
	}
	s.workers.Go(func() {
		err := awaitEntries(s.life, entries, until)
		s.locked(func() {
			if s.closed && err == nil {
				err = context.Canceled
			}
			for _, p := range s.held[entries] {
				if p.held = false; err == nil {
					s.begin(p)
				} else {
					p.found, s.finished = new(p.withhold(err)), append(s.finished, p)
				}
			}
			delete(s.held, entries)
		})
	})
}

// step gives a slot's machine an event about a try, and does what it says. The caller holds mu.
func (s *Stream) step(p *slot, try int, e *machine.Event) {
	e.Try = try
	p.Step(s.now, e)
	s.act(p)
}

func (s *Stream) act(p *slot) {
	for a, ok := p.Next(); ok; a, ok = p.Next() {
		switch a.Kind {
		case machine.Open:
			s.open(p, a)
		case machine.Send:
			s.send(p, a.Try)
		case machine.Close:
			p.tries[a.Try].close()
		case machine.CheckRounds:
			p.suspected = true
			select {
			case s.suspicions <- s.route.gateway(a.Gateway):
			default:
			}
		case machine.Finish:
			if p.entered != nil { // a wait for its turn may have put its timeout off
				p.endBy = s.client.born.Add(p.TimesOutAt())
			}
			s.finished = append(s.finished, p)
		}
	}
	s.wakes[p.index] = p.Wake()
	s.wakeBy(max(s.wakes[p.index], s.tickedAt+tickEvery))
}

func (s *Stream) open(p *slot, a machine.Action) {
	if a.Try == len(p.tries) {
		p.tries = append(p.tries, streamTry{})
	}
	l := s.linkTo(a.Gateway)
	p.tries[a.Try], l.tries, l.used = streamTry{link: l}, l.tries+1, true
	var e machine.Event
	switch {
	case l.trouble != nil:
		e = p.notOpened(l.trouble)
	case l.up:
		e = l.ready()
	default:
		return // the link tells it
	}
	e.Try = a.Try
	p.Step(s.now, &e)
}

func (s *Stream) send(p *slot, try int) {
	p.sending()
	if p.preparing {
		p.Step(s.now, &machine.Event{Kind: machine.Cancel})
		return
	}
	t := &p.tries[try]
	p.sends = max(p.sends+1, 1)
	t.wireTag = uint64(p.sends)<<32 | uint64(p.index)
	t.link.pulse.Begin()
	t.nonce = t.link.queue(p, t.wireTag)
	// A silent link still takes new requests. It may only be full, and if they went
	// elsewhere the stream would move at each false alarm, and fill the other link too.
	if t.link.silent {
		p.Step(s.now, &machine.Event{Kind: machine.Silent, Try: try})
	}
}

func (t *streamTry) close() {
	if t.wireTag != 0 {
		t.link.pulse.End()
	}
	t.link.tries--
	*t = streamTry{}
}

// owner returns the slot and the try that were sent on l with this tag, and its nonce. The slot is nil if there is none.
func (s *Stream) owner(l *link, wireTag uint64) (*slot, int, proof.Nonce) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := uint32(wireTag); i < uint32(len(s.slots)) && wireTag != 0 {
		for try, t := range s.slots[i].tries {
			if t.link == l && t.wireTag == wireTag {
				return s.slots[i], try, t.nonce
			}
		}
	}
	return nil, 0, proof.Nonce{}
}

// take acts on one answer, and returns an error if it is false.
func (s *Stream) take(l *link, a *pb.StreamAnswer, evidence evidence) error {
	s.judging.Lock()
	defer s.judging.Unlock()
	defer l.pulse.Hear() // time spent in the caller's OnResult is not the gateway's silence
	p, try, nonce := s.owner(l, a.Tag)
	if p == nil {
		return nil
	}
	evidence.nonce = nonce
	wasAccepted := p.deadline != 0
	e, err := s.client.judge(&p.request, l.gateway, a, evidence, &s.result)
	e.Deadline = p.eventDeadline()
	s.mu.Lock()
	s.now = s.client.clock()
	s.step(p, try, &e)
	if p.Ending.Outcome == machine.WithAnswer { // s.result is its, so it goes first
		last := len(s.finished) - 1
		s.finished[0], s.finished[last] = p, s.finished[0]
	}
	s.unlockAndReport()
	if e.Kind == machine.Notice && s.options.Interim && !wasAccepted && !p.Confirming() {
		s.result = p.result(Accepted)
		s.result.Tag = p.tag
		s.options.OnResult(&s.result)
	}
	return err
}

// locked runs f with both locks, and then reports the requests that have finished.
func (s *Stream) locked(f func()) {
	s.judging.Lock()
	defer s.judging.Unlock()
	s.mu.Lock()
	s.now = s.client.clock()
	f()
	s.unlockAndReport()
}

// forEach runs f on each request that has not finished.
func (s *Stream) forEach(f func(*slot)) {
	s.locked(func() {
		for _, p := range s.slots {
			if p.Ending.Outcome == machine.Unfinished && !p.held {
				f(p)
			}
		}
	})
}

// unlockAndReport lets go of mu, reports the finished requests, and frees their slots. The caller holds judging.
func (s *Stream) unlockAndReport() {
	s.reporting, s.finished = s.finished, s.reporting[:0]
	s.mu.Unlock()
	for _, p := range s.reporting {
		if p.found != nil {
			s.result = *p.found
		}
		p.conclude(&s.result)
		s.result.Tag = p.tag
		switch {
		case p.owesRecord():
			s.settleLater(p)
		case !p.preparing:
			s.client.settle(&p.request, &s.result)
			s.options.OnResult(&s.result)
			s.release(p)
		case p.sent:
			s.release(p)
			s.opened <- nil
		default:
			s.opened <- errors.New(s.result.Reason)
		}
	}
}

// settleLater reports s.result once the record has been written, which holds up no other request.
func (s *Stream) settleLater(p *slot) {
	result := s.result
	result.Proof = slices.Clone(result.Proof)
	s.workers.Go(func() {
		s.client.settle(&p.request, &result)
		s.judging.Lock()
		defer s.judging.Unlock()
		s.options.OnResult(&result)
		s.release(p)
	})
}

func (s *Stream) release(p *slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free = append(s.free, p)
	if s.drained != nil && len(s.free) == len(s.slots) {
		close(s.drained)
		s.drained = nil
	}
}

// wakeBy makes sure of a tick by then. The caller holds mu.
func (s *Stream) wakeBy(at machine.Time) {
	if at < s.tickAt {
		s.tickAt = at
		s.timer.Reset(at - s.now)
	}
}

// keepTime ticks the requests that are due, until the stream is closed.
func (s *Stream) keepTime() {
	defer s.timer.Stop()
	for {
		select {
		case <-s.timer.C:
			s.locked(s.tick)
		case <-s.life.Done():
			return
		}
	}
}

func (s *Stream) tick() {
	s.tickAt = machine.Never
	if s.now < s.tickedAt+tickEvery { // it was woken to report
		s.wakeBy(s.tickedAt + tickEvery)
		return
	}
	s.tickedAt = s.now
	earliest := machine.Never
	for i := range s.wakes {
		if s.wakes[i] <= s.now {
			s.step(s.slots[i], 0, &machine.Event{Kind: machine.Tick})
		}
		earliest = min(earliest, s.wakes[i])
	}
	s.wakeBy(max(earliest, s.now+tickEvery))
}
