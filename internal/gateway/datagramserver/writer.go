package datagramserver

import (
	"sync"
	"time"

	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/sys/udp"
)

// batch gathers one goroutine's replies for one system call.
type batch struct {
	conn      udp.Conn
	cookies   cookieMaker
	datagrams []udp.Datagram
	bytes     []byte // of all the datagrams
	scratch   []byte
}

func (s *Server) newBatch() *batch { return &batch{conn: s.conn, cookies: s.cookies.maker()} }

// add takes bytes, which is b.bytes with one more datagram appended.
func (b *batch) add(to udp.Path, bytes []byte) {
	b.datagrams = append(b.datagrams, udp.Datagram{Path: to, Data: bytes[len(b.bytes):]})
	b.bytes = bytes
}

func (b *batch) message(to udp.Path, m datagram.Message) { b.add(to, m.Append(b.bytes)) }

func (b *batch) answer(to udp.Path, key *datagram.AnswerKey, p datagram.Part) {
	b.add(to, key.Seal(b.bytes, p))
}

func (b *batch) retry(to udp.Path, id datagram.ID, now time.Time) {
	b.message(to, datagram.Message{Kind: datagram.Retry, ID: id, Cookie: b.cookies.issue(to.Remote, id, now)})
}

func (b *batch) flush() {
	if len(b.datagrams) > 0 {
		b.conn.Write(b.datagrams)
		sentBytes.Add(float64(len(b.bytes)))
	}
	b.datagrams, b.bytes = b.datagrams[:0], b.bytes[:0]
}

// outbox holds the exchanges that have news. Each is added at most twice, so the table's bound is its bound.
type outbox struct {
	ready chan struct{}

	mu sync.Mutex
	// A round's proofs come all at once, oldest spend first. Other replies pass
	// them, or their phones would take the gateway for dead.
	prompt, proofs []*Exchange
}

func (o *outbox) add(x *Exchange, withItsRound bool) {
	o.mu.Lock()
	if withItsRound {
		o.proofs = append(o.proofs, x)
	} else {
		o.prompt = append(o.prompt, x)
	}
	first := len(o.prompt)+len(o.proofs) == 1
	o.mu.Unlock()
	if first {
		o.wake()
	}
}

// Unsent returns how long the oldest proof has waited for a writer, and how many wait.
func (s *Server) Unsent() (waited time.Duration, proofs int) {
	o := &s.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.proofs) == 0 {
		return 0, 0
	}
	return time.Since(o.proofs[0].finalAt), len(o.proofs) // finalAt was set, for good, before it was added
}

func (o *outbox) wake() {
	select {
	case o.ready <- struct{}{}:
	default:
	}
}

// take returns about a system call's worth, and wakes another writer if more are left.
func (o *outbox) take(into []*Exchange) []*Exchange {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, queue := range []*[]*Exchange{&o.prompt, &o.proofs} {
		n := min(len(*queue), udp.BatchSize/2)
		into = append(into, (*queue)[:n]...)
		clear((*queue)[:n])
		*queue = (*queue)[n:]
	}
	if len(o.prompt)+len(o.proofs) > 0 {
		o.wake()
	}
	return into
}

func (s *Server) write(stopped <-chan struct{}) {
	out := s.newBatch()
	var taken []*Exchange
	for {
		select {
		case <-s.outbox.ready:
		case <-stopped:
			return
		}
		taken = s.outbox.take(taken[:0])
		now := time.Now()
		for _, x := range taken {
			x.tell(out, now)
		}
		clear(taken)
		out.flush()
	}
}
