package datagramserver_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// The bytes that UDP and TCP add to a packet on Ethernet, and the most that a segment holds.
const udpHeaders, tcpHeaders, segmentSize = 42, 66, 1448

// bottleneck is one direction of a gateway's link. It drops what its queue has no room for.
type bottleneck struct {
	perByte, perPacket, queue time.Duration

	mu     sync.Mutex
	freeAt time.Time
}

// pass returns how long a packet takes to get through. A nil bottleneck has no limit.
func (b *bottleneck) pass(size int) (took time.Duration, passed bool) {
	if b == nil {
		return 0, true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	waited, cost := max(time.Until(b.freeAt), 0), b.perPacket+time.Duration(size)*b.perByte
	if waited > b.queue {
		return 0, false
	}
	b.freeAt = time.Now().Add(waited + cost)
	return waited + cost, true
}

// way leads from one machine to another.
type way struct {
	there, back *bottleneck
	delay       time.Duration
	loss        float64
	dice        *dice
}

func (w way) reversed() way { return way{w.back, w.there, w.delay, w.loss, w.dice.another()} }

// dice are a seeded source of chance. Whatever has a goroutine of its own gets its own
// dice, so that what it draws does not depend on the order in which goroutines run.
type dice struct {
	mu     sync.Mutex
	source *rand.Rand
}

func newDice(seed uint64) *dice { return &dice{source: rand.New(rand.NewPCG(seed, 0))} }

// Uint64 implements rand.Source.
func (d *dice) Uint64() uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.source.Uint64()
}

func (d *dice) roll() *rand.Rand { return rand.New(d) }

func (d *dice) another() *dice { return newDice(d.Uint64()) }

func (d *dice) between(low, high time.Duration) time.Duration {
	return low + time.Duration(d.roll().Int64N(int64(high-low)))
}

// carry returns how long a packet takes to arrive.
func (w way) carry(size int) (took time.Duration, arrives bool) {
	took, arrives = w.there.pass(size)
	return took + w.delay, arrives && w.dice.roll().Float64() >= w.loss
}

// flow is one direction of a TCP connection: in order, and with a window that halves at a loss.
type flow struct {
	way

	mu                sync.Mutex
	segments          []*segment // those that have not been delivered
	sent, inFlight    int        // of those
	lost              []*segment
	window, threshold float64
	halvedAt          time.Time
	delivering, reset bool
}

type segment struct {
	size, losses int
	arrived      bool
	then         []func()
}

func newFlow(w way) *flow { return &flow{way: w, window: 10, threshold: 1000} }

// write calls then once this many more bytes have arrived.
func (f *flow) write(size int, then func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for size > 0 {
		if len(f.segments) == f.sent || f.segments[len(f.segments)-1].size == segmentSize {
			f.segments = append(f.segments, new(segment))
		}
		last := f.segments[len(f.segments)-1]
		part := min(size, segmentSize-last.size)
		last.size, size = last.size+part, size-part
	}
	last := f.segments[len(f.segments)-1]
	last.then = append(last.then, then)
	time.AfterFunc(time.Millisecond, func() { f.locked(func() {}) }) // small writes share a segment
}

// locked runs change, and then sends what the window has room for.
func (f *flow) locked(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
	if f.reset {
		return
	}
	for ; len(f.lost) > 0 && float64(f.inFlight) < f.window; f.lost = f.lost[1:] {
		f.transmit(f.lost[0])
	}
	for ; f.sent < len(f.segments) && float64(f.inFlight) < f.window; f.sent++ {
		f.transmit(f.segments[f.sent])
	}
}

func (f *flow) transmit(s *segment) {
	f.inFlight++
	took, arrives := f.carry(s.size + tcpHeaders)
	if arrives {
		time.AfterFunc(took, func() { f.arrive(s) })
		return
	}
	noticed := 2*f.delay + f.there.longest()
	if f.window < 3 || len(f.segments) < 3 { // no later segment shows the gap
		noticed = (noticed + 200*time.Millisecond) << min(s.losses, 4)
	}
	s.losses++
	if time.Since(f.halvedAt) > noticed {
		f.window = max(f.window/2, 2)
		f.halvedAt, f.threshold = time.Now(), f.window
	}
	time.AfterFunc(noticed, func() { f.locked(func() { f.inFlight, f.lost = f.inFlight-1, append(f.lost, s) }) })
}

func (b *bottleneck) longest() time.Duration {
	if b == nil {
		return 0
	}
	return b.queue
}

func (f *flow) arrive(s *segment) {
	acknowledged := f.delay
	if s.size < segmentSize || f.dice.roll().IntN(2) == 0 {
		took, _ := f.back.pass(tcpHeaders)
		acknowledged += took
	}
	time.AfterFunc(acknowledged, func() {
		f.locked(func() {
			switch {
			case float64(f.inFlight+1) < f.window: // it is not what holds the flow back
			case f.window < f.threshold:
				f.window++
			default:
				f.window += 1 / f.window
			}
			f.inFlight--
		})
	})
	f.mu.Lock()
	defer f.mu.Unlock()
	s.arrived = true
	for !f.delivering && len(f.segments) > 0 && f.segments[0].arrived {
		first := f.segments[0]
		f.segments, f.sent, f.delivering = f.segments[1:], f.sent-1, true
		f.mu.Unlock()
		for _, then := range first.then {
			then()
		}
		f.mu.Lock()
		f.delivering = false
	}
}

// relay carries one direction of a connection.
func (f *flow) relay(to, from net.Conn) {
	buffer := make([]byte, 8<<10)
	for {
		n, err := from.Read(buffer)
		if err != nil {
			f.write(1, func() { to.Close() })
			return
		}
		data := bytes.NewReader(bytes.Clone(buffer[:n]))
		f.write(n, func() { _, _ = io.Copy(to, data) }) // its reader may have gone
	}
}

// tcpConn is a client's end. After Close its flow goes on until all has arrived, unless it was told not to linger.
type tcpConn struct {
	net.Conn
	far    net.Conn
	out    *flow
	resets atomic.Bool
}

func (c *tcpConn) SetLinger(seconds int) error {
	c.resets.Store(seconds == 0)
	return nil
}

func (c *tcpConn) Close() error {
	if c.resets.Swap(false) {
		c.out.locked(func() { c.out.reset = true })
		if took, arrives := c.out.carry(tcpHeaders); arrives {
			time.AfterFunc(took, func() { c.far.Close() })
		}
	}
	return c.Conn.Close()
}
