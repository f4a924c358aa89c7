package bench

import (
	"bytes"
	crand "crypto/rand"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"

	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/sys/udp"
)

// overheardRequests are kept to be replayed: some seconds' worth, or some minutes' at a low rate.
const overheardRequests = 1 << 16

// floodID is the ID of all the flooder's own datagrams, so that one cookie serves for them.
var floodID = datagram.ID{'f', 'l', 'o', 'o', 'd'}

// flooder overhears each phone's request, and follows it with hostile datagrams to the same gateway.
type flooder struct {
	times     int
	socket    *udp.Socket
	sent      *uint64
	cookies   sync.Map // from a gateway's netip.AddrPort to the last datagram.Cookie that it gave
	overheard [overheardRequests]atomic.Pointer[udp.Datagram]
	count     atomic.Uint64
}

// listen collects cookies, as a flooder with a real address would.
func (f *flooder) listen() {
	batch := udp.NewBatch(datagram.MaxSize)
	for {
		n, err := f.socket.Read(batch)
		if err != nil {
			return
		}
		for _, d := range batch[:n] {
			if m, ok := datagram.Parse(d.Data); ok && m.Kind == datagram.Key {
				f.cookies.Store(d.Remote, m.Cookie)
			}
		}
	}
}

func (f *flooder) follow(request udp.Datagram, phone *udp.Socket) {
	request.Data = bytes.Clone(request.Data)
	count := f.count.Add(1)
	f.overheard[(count-1)%overheardRequests].Store(&request)
	var own, spoofed []udp.Datagram
	for range f.times {
		switch rand.N(6) {
		case 0: // a replay as from the phone's own address
			spoofed = append(spoofed, request)
		case 1: // and one from the flooder's
			if earlier := f.overheard[rand.N(min(count, overheardRequests))].Load(); earlier != nil {
				own = append(own, *earlier)
			}
		case 2:
			own = append(own, udp.Datagram{Path: request.Path, Data: datagram.NewHello(floodID)})
		case 3:
			own = append(own, udp.Datagram{Path: request.Path, Data: noise(request.Data, 0, len(request.Data))})
		case 4:
			own = append(own, udp.Datagram{Path: request.Path, Data: forgeRequest(request.Data, datagram.Cookie{})})
		case 5:
			own = append(own, udp.Datagram{Path: request.Path, Data: forgeRequest(request.Data, f.cookie(request.Remote))})
		}
	}
	f.socket.Write(own)
	phone.Write(spoofed)
	atomic.AddUint64(f.sent, uint64(len(own)+len(spoofed)))
}

func (f *flooder) cookie(gateway netip.AddrPort) datagram.Cookie {
	kept, _ := f.cookies.Load(gateway)
	cookie, _ := kept.(datagram.Cookie)
	return cookie
}

// noise returns a copy of b with random bytes from one offset up to another.
func noise(b []byte, from, to int) []byte {
	b = bytes.Clone(b)
	_, _ = crand.Read(b[from:to]) // never fails
	return b
}

// forgeRequest returns one that only a key exchange can show to be junk.
func forgeRequest(model []byte, cookie datagram.Cookie) []byte {
	m, _ := datagram.Parse(model)
	m.ID, m.Cookie = floodID, cookie
	m.Body = noise(m.Body, len(datagram.KeyID{}), len(datagram.KeyID{})+len(datagram.Enc{}))
	return m.Append(nil)
}
