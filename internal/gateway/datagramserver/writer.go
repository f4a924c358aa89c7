package datagramserver

import (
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
	parts     [datagram.MaxParts]datagram.Part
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

func (s *Server) write(stopped <-chan struct{}) {
	out := s.newBatch()
	var taken []*Exchange
	for {
		select {
		case <-s.outbox.ready:
		case <-stopped:
			return
		}
		now := time.Now()
		taken = s.outbox.take(taken[:0], now)
		for i, x := range taken {
			if i+1 < len(taken) {
				taken[i+1].prefetch()
			}
			x.push(out, now)
		}
		clear(taken)
		out.flush()
	}
}
