//go:build faults

package fault

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// A packet is small enough that connections take turns on a narrow link.
	packetSize = 1 << 10
	// maxInTransit bounds the writes that one slow connection holds, as a TCP window would.
	maxInTransit = 256
	// closeMargin lets a busy machine write the last parcel before the close that follows it.
	closeMargin = 50 * time.Millisecond
)

// direction is one way of the process's link, which all of its connections share.
type direction struct {
	mu     sync.Mutex
	freeAt time.Time
}

var inward, outward direction

// carry waits until size more bytes have passed, if each MiB takes perMiB.
func (d *direction) carry(size int, perMiB time.Duration) {
	d.mu.Lock()
	if now := time.Now(); d.freeAt.Before(now) {
		d.freeAt = now
	}
	d.freeAt = d.freeAt.Add(perMiB * time.Duration(size) >> 20)
	passed := d.freeAt
	d.mu.Unlock()
	time.Sleep(time.Until(passed))
}

// link is a connection that obeys link.slow and link.narrow.
type link struct {
	*cutConn
	isFar    func() bool // nil if the other end is a client
	closed   context.Context
	hangUp   context.CancelFunc
	writing  sync.Mutex
	underway chan parcel // nil until the first slow write; all later ones queue behind it
}

type parcel struct {
	data []byte
	due  time.Time
}

// Link makes a connection obey two controls. With link.slow, what it writes
// arrives late by the duration. With link.narrow, each MiB takes the duration,
// in each direction and over all such connections together.
// It is for a client's connection, which also obeys clients.cut.
func Link(conn net.Conn) net.Conn {
	return newLink(cuttable(conn, func() bool { return Active("clients.cut") }), nil)
}

// PeerLink is Link for a connection with another node. While isFar says that the node is in
// another site, what is written arrives late by site.far, and site.cut lets nothing pass.
func PeerLink(conn net.Conn, isFar func() bool) net.Conn {
	return newLink(cuttable(conn, func() bool { return isFar() && Active("site.cut") }), isFar)
}

// Hinders reports whether a control would hold up the next write to a connection from Link or PeerLink.
func Hinders(conn net.Conn) bool {
	l, _ := conn.(*link)
	if l == nil || !l.writing.TryLock() {
		return l != nil
	}
	defer l.writing.Unlock()
	return l.underway != nil || l.delay() > 0 || Delay("link.narrow") > 0 || l.isCut()
}

func newLink(conn *cutConn, isFar func() bool) *link {
	closed, hangUp := context.WithCancel(context.Background())
	return &link{cutConn: conn, isFar: isFar, closed: closed, hangUp: hangUp}
}

func (l *link) Read(p []byte) (int, error) {
	perMiB := Delay("link.narrow")
	if perMiB == 0 {
		return l.cutConn.Read(p)
	}
	n, err := l.cutConn.Read(p[:min(len(p), packetSize)])
	inward.carry(n, perMiB)
	return n, err
}

func (l *link) Write(p []byte) (int, error) {
	l.writing.Lock()
	defer l.writing.Unlock()
	if Delay("link.narrow") == 0 {
		return l.send(p)
	}
	written := 0
	for packet := range slices.Chunk(p, packetSize) {
		outward.carry(len(packet), Delay("link.narrow"))
		n, err := l.send(packet)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

func (l *link) delay() time.Duration {
	if l.isFar != nil && l.isFar() {
		return Delay("link.slow") + Delay("site.far")
	}
	return Delay("link.slow")
}

func (l *link) send(p []byte) (int, error) {
	delay := l.delay()
	if l.underway == nil {
		if delay == 0 {
			return l.cutConn.Write(p)
		}
		l.underway = make(chan parcel, maxInTransit)
		go l.deliver()
	}
	if l.closed.Err() != nil {
		return 0, net.ErrClosed
	}
	select {
	case l.underway <- parcel{bytes.Clone(p), time.Now().Add(delay)}:
		return len(p), nil
	case <-l.closed.Done():
		return 0, net.ErrClosed
	}
}

func (l *link) deliver() {
	for {
		select {
		case p := <-l.underway:
			time.Sleep(time.Until(p.due))
			if _, err := l.cutConn.Write(p.data); err != nil {
				l.Close()
			}
		case <-l.closed.Done():
			return
		}
	}
}

// Close loses what link.slow still holds. Distance alone loses nothing, so with site.far the close arrives after the data.
func (l *link) Close() error {
	if far := Delay("site.far"); far > 0 && l.isFar != nil && l.isFar() {
		time.AfterFunc(far+closeMargin, func() { _ = l.closeNow() }) // its caller has gone on
		return nil
	}
	return l.closeNow()
}

func (l *link) closeNow() error {
	l.hangUp()
	return l.cutConn.Close()
}
