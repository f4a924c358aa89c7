package main

import (
	"errors"
	"hash/maphash"
	"net/netip"
	"sync"

	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/sys/udp"
)

// relay stands for a gateway's second address, since one on loopback listens on a single one.
type relay struct {
	front, back *udp.Socket
	running     sync.WaitGroup

	mu      sync.Mutex
	senders [1 << 20]udp.Path // by a hash of the datagram's ID
}

func newRelay(gateway string) (*relay, error) {
	to, addressErr := netip.ParseAddrPort(gateway)
	front, frontErr := udp.Listen("127.0.0.1:0")
	back, backErr := udp.Listen("127.0.0.1:0")
	if err := errors.Join(addressErr, frontErr, backErr); err != nil {
		return nil, err
	}
	r := &relay{front: front, back: back}
	r.running.Go(func() {
		r.pass(front, back, func(d *udp.Datagram, sender *udp.Path) { *sender, d.Path = d.Path, udp.Path{Remote: to} })
	})
	r.running.Go(func() { r.pass(back, front, func(d *udp.Datagram, sender *udp.Path) { d.Path = *sender }) })
	return r, nil
}

var relaySeed = maphash.MakeSeed()

func (r *relay) pass(from, to *udp.Socket, redirect func(d *udp.Datagram, sender *udp.Path)) {
	for batch := udp.NewBatch(datagram.MaxSize); ; {
		n, err := from.Read(batch)
		if err != nil {
			return
		}
		r.mu.Lock()
		for i := range batch[:n] {
			m, _ := datagram.Parse(batch[i].Data)
			redirect(&batch[i], &r.senders[maphash.Comparable(relaySeed, m.ID)%uint64(len(r.senders))])
		}
		r.mu.Unlock()
		to.Write(batch[:n])
	}
}

func (r *relay) close() {
	r.front.Close()
	r.back.Close()
	r.running.Wait()
}
