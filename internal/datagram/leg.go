package datagram

import (
	"context"
	"crypto/rand"
	"io"
	"net"
	"time"
)

const (
	// maxSends in a row that draw nothing show that a gateway is silent.
	maxSends = 3
	// partGap is how long after one part of an answer the rest count as lost.
	partGap = 20 * time.Millisecond
	// MaxExpect bounds the wait that a notice may ask for. It keeps a NAT's mapping alive.
	MaxExpect = 5 * time.Second
	// maxRetries bounds the cookies that one leg takes, as anyone on the path can send one.
	maxRetries = 3
)

type stage uint8

const (
	greeting  stage = iota // has sent a Hello
	asking                 // has sent the Request, and repeats it when an answer is overdue
	listening              // has met silence, but would still take an answer
	ended
)

// leg is an errand's dealings with one gateway, over a socket of their own.
type leg struct {
	gateway int
	id      ID
	socket  io.WriteCloser
	stage   stage

	datagram         []byte // the Hello, and later the Request
	sentAt, repeatAt time.Time
	unanswered       int
	retries          int
	roundTrip        time.Duration

	key    AnswerKey
	pieces Pieces
}

func newLeg(gateway int) *leg {
	l := &leg{gateway: gateway}
	_, _ = rand.Read(l.id[:]) // never fails
	return l
}

// patience is how long a reply may take.
func (l *leg) patience() time.Duration { return l.roundTrip + max(l.roundTrip/2, 60*time.Millisecond) }

func (l *leg) send(now time.Time) {
	_, _ = l.socket.Write(l.datagram) // one that cannot be sent is as good as lost
	l.unanswered++
	l.sentAt, l.repeatAt = now, now.Add(l.patience())
}

func (l *leg) retry(cookie Cookie, now time.Time) {
	if l.retries < maxRetries {
		l.retries++
		l.unanswered = 0
		SetCookie(l.datagram, cookie)
		l.send(now)
	}
}

func (l *leg) end() {
	if l.stage != ended && l.socket != nil {
		l.socket.Close()
	}
	l.stage = ended
}

// DialUDP is the Dialer of real sockets. Each has a new port, which links it to no other.
func DialUDP(ctx context.Context, address string, receive func([]byte)) (io.WriteCloser, error) {
	conn, err := (&net.Dialer{Timeout: 3 * time.Second}).DialContext(ctx, "udp", address)
	if err != nil {
		return nil, err
	}
	go func() {
		for {
			buffer := make([]byte, MaxSize+1)
			n, err := conn.Read(buffer)
			if err != nil {
				receive(nil)
				return
			}
			receive(buffer[:n])
		}
	}()
	return conn, nil
}
