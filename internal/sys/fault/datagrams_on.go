//go:build faults

package fault

import (
	"bytes"
	"time"

	"keelstone.example/keelstone/internal/sys/udp"
)

// Datagrams is Link for a UDP socket, which shares a narrow link with the connections.
func Datagrams(conn udp.Conn) udp.Conn { return datagramLink{conn} }

type datagramLink struct{ udp.Conn }

func (l datagramLink) Read(batch []udp.Datagram) (int, error) {
	n, err := l.Conn.Read(batch)
	for err == nil && Active("clients.cut") {
		n, err = l.Conn.Read(batch)
	}
	perMiB := Delay("link.narrow")
	if perMiB == 0 {
		return n, err
	}
	size := 0
	for _, d := range batch[:n] {
		size += len(d.Data)
	}
	inward.carry(size, perMiB)
	return n, err
}

func (l datagramLink) Write(batch []udp.Datagram) {
	if Active("clients.cut") {
		return
	}
	perMiB := Delay("link.narrow")
	if perMiB == 0 {
		l.send(batch)
		return
	}
	for i, d := range batch {
		outward.carry(len(d.Data), perMiB)
		l.send(batch[i : i+1])
	}
}

func (l datagramLink) send(batch []udp.Datagram) {
	delay := Delay("link.slow")
	if delay == 0 {
		l.Conn.Write(batch)
		return
	}
	late := make([]udp.Datagram, len(batch))
	for i, d := range batch {
		late[i] = udp.Datagram{Path: d.Path, Data: bytes.Clone(d.Data)}
	}
	time.AfterFunc(delay, func() { l.Conn.Write(late) })
}
