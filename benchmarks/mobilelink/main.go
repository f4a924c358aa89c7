// Command mobilelink puts a slow, lossy link in front of a gateway on this machine.
//
//	go run ./benchmarks/mobilelink -listen 7500 -gateway 7400
//
// Datagrams are really delayed and dropped. A program cannot drop TCP's segments,
// so their loss is modelled: it holds up the connection for as long as Linux would
// take to send the segment again.
package main

import (
	"bytes"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/sys/udp"
)

var (
	listenPort  = flag.Int("listen", 0, "the loopback port for clients")
	gatewayPort = flag.Int("gateway", 0, "the gateway's loopback port")
	roundTrip   = flag.Duration("round-trip", 60*time.Millisecond, "the delay there and back")
	loss        = flag.Float64("loss", 0.01, "the share of packets lost, each way")
)

const (
	segmentBytes = 1400
	synTimeout   = time.Second
	leastTimeout = 200 * time.Millisecond
)

func loopback(port int) string { return fmt.Sprint("127.0.0.1:", port) }

func lost() bool { return rand.Float64() < *loss }

func main() {
	flag.Parse()
	if *listenPort == 0 || *gatewayPort == 0 {
		log.Fatal("give -listen and -gateway")
	}
	listener, err := net.Listen("tcp", loopback(*listenPort))
	if err != nil {
		log.Fatal(err)
	}
	go relayDatagrams()
	for {
		conn, err := listener.Accept()
		if err != nil {
			log.Fatal(err)
		}
		go relayConnection(conn)
	}
}

// delayed is something to do at a time. A line does them in order.
type delayed struct {
	at time.Time
	do func()
}

func runLine(line <-chan delayed) {
	for d := range line {
		time.Sleep(time.Until(d.at))
		d.do()
	}
}

func listenUDP(port int) *udp.Socket {
	socket, err := udp.Listen(loopback(port))
	if err != nil {
		log.Fatal(err)
	}
	return socket
}

// carry passes each datagram that is not lost to deliver, half a round trip later.
func carry(from *udp.Socket, deliver func(udp.Datagram)) {
	line := make(chan delayed, 1<<16)
	go runLine(line)
	batch := udp.NewBatch(datagram.MaxWholeSize)
	for {
		n, err := from.Read(batch)
		if err != nil {
			log.Fatal(err)
		}
		for _, d := range batch[:n] {
			d.Data = bytes.Clone(d.Data)
			if !lost() {
				line <- delayed{time.Now().Add(*roundTrip / 2), func() { deliver(d) }}
			}
		}
	}
}

// relayDatagrams keeps a socket for each client's port, for ever. bench has few.
func relayDatagrams() {
	front, gateway := listenUDP(*listenPort), udp.Path{Remote: netip.MustParseAddrPort(loopback(*gatewayPort))}
	backs := map[udp.Path]*udp.Socket{}
	carry(front, func(d udp.Datagram) {
		if backs[d.Path] == nil {
			backs[d.Path] = listenUDP(0)
			go carry(backs[d.Path], func(reply udp.Datagram) { front.Write([]udp.Datagram{{Path: d.Path, Data: reply.Data}}) })
		}
		backs[d.Path].Write([]udp.Datagram{{Path: gateway, Data: d.Data}})
	})
}

func relayConnection(near net.Conn) {
	defer near.Close()
	handshake := *roundTrip
	for range 2 { // the SYN, and its answer
		for lost() {
			handshake += synTimeout
		}
	}
	time.Sleep(handshake)
	far, err := net.Dial("tcp", loopback(*gatewayPort))
	if err != nil {
		return
	}
	_ = far.(*net.TCPConn).SetLinger(0) // or the ports would run out
	go copyLate(near, far)
	copyLate(far, near)
}

// copyLate closes to once from has ended and all is delivered.
func copyLate(to, from net.Conn) {
	defer to.Close()
	line := make(chan delayed, 64)
	go func() {
		defer close(line)
		buffer := make([]byte, 16<<10)
		for {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			data := bytes.Clone(buffer[:n])
			line <- delayed{time.Now().Add(*roundTrip/2 + repairTime(n)), func() { _, _ = to.Write(data) }}
		}
	}()
	runLine(line)
}

// repairTime is what the loss of segments adds to a write of this size.
func repairTime(size int) (repair time.Duration) {
	for left := size; left > 0; left -= segmentBytes {
		switch {
		case !lost():
		case left > segmentBytes:
			repair = max(repair, *roundTrip*5/4) // a later segment shows the gap
		default:
			repair = *roundTrip + leastTimeout
		}
	}
	return repair
}
