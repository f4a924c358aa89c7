package simhost

import (
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// packetSize is how much one connection passes over a narrow link before the next has its turn.
const packetSize = 1500

// narrowLink shares a rate evenly among connections, as TCP does.
type narrowLink struct {
	prefix  string
	perByte time.Duration

	mu      sync.Mutex
	turns   []*inbox
	waiting map[*inbox][]parcel
}

var narrow atomic.Pointer[narrowLink]

// Narrow puts the nodes whose names start with prefix behind one link, which carries their
// connections' incoming bytes at a rate. Senders have buffers of any size, so nothing holds them back.
func Narrow(prefix string, bitsPerSecond int) {
	narrow.Store(&narrowLink{prefix: prefix, perByte: 8 * time.Second / time.Duration(bitsPerSecond), waiting: map[*inbox][]parcel{}})
}

// carry is put for a connection's parcel.
func (b *inbox) carry(p parcel, sender *program) bool {
	l := narrow.Load()
	if l == nil || !strings.HasPrefix(b.owner.name(), l.prefix) {
		return b.put(p, distance(sender, b.owner))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting[b] = append(l.waiting[b], p); len(l.waiting[b]) == 1 {
		if l.turns = append(l.turns, b); len(l.turns) == 1 {
			l.startPacket()
		}
	}
	return !b.isClosed()
}

func (l *narrowLink) startPacket() {
	size := min(len(l.waiting[l.turns[0]][0].data), packetSize)
	time.AfterFunc(time.Duration(size)*l.perByte, func() { l.deliver(size) })
}

func (l *narrowLink) deliver(size int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	b := l.turns[0]
	rest := &l.waiting[b][0]
	packet := *rest
	packet.data, rest.data, l.turns = rest.data[:size], rest.data[size:], l.turns[1:]
	if open := b.put(packet, 0); !open {
		delete(l.waiting, b)
	} else if len(rest.data) == 0 {
		l.waiting[b] = l.waiting[b][1:]
	}
	if len(l.waiting[b]) > 0 {
		l.turns = append(l.turns, b)
	}
	if len(l.turns) > 0 {
		l.startPacket()
	}
}
