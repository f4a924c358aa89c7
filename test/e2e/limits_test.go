package e2e

import (
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/api/keelstone/v1/keelstonev1connect"
	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/test/testnet"
)

const (
	// mostTaken is more than the sockets of both ends can hold.
	mostTaken = 64 << 20
	// mostGrowth bounds what a node's memory may grow by, for all that is sent to it.
	mostGrowth = 128 << 20
)

// endless is input that begins with head, and then repeats filler.
type endless struct{ head, filler string }

// requireRefused sends it until the node hangs up.
func (n *network) requireRefused(what string, conn net.Conn, input endless) {
	defer conn.Close()
	defer func(began time.Time) { n.t.Logf("%s: %v", what, time.Since(began)) }(time.Now())
	_ = conn.SetDeadline(time.Now().Add(n.Patience)) // a write says if it has been closed
	go io.Copy(io.Discard, conn)                     //nolint:errcheck // it only lets the node finish its answer
	filler := bytes.Repeat([]byte(input.filler), 1+(64<<10)/len(input.filler))
	taken, err := io.WriteString(conn, input.head)
	for ; err == nil && taken < mostTaken; taken += len(filler) {
		_, err = conn.Write(filler)
	}
	if err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		n.t.Errorf("%s: not refused after %d bytes: %v", what, taken, err)
	}
}

func (n *network) dial(protocol, address string) net.Conn {
	conn, err := net.Dial(protocol, address)
	if err != nil {
		n.t.Fatal(err)
	}
	return conn
}

func (n *network) folderOf(node *testnet.Node) *config.Folder {
	folder, err := config.Load(node.Dir)
	if err != nil {
		n.t.Fatal(err)
	}
	return folder
}

// dialAs opens a connection to a peers' port with another node's key, up to its first frame.
func (n *network) dialAs(peer *testnet.Node, address string) net.Conn {
	key, err := n.folderOf(peer).Key()
	if err != nil {
		n.t.Fatal(err)
	}
	der, _ := x509.CreateCertificate(rand.Reader, &x509.Certificate{SerialNumber: big.NewInt(1)}, &x509.Certificate{}, key.Public(), key) // the handshake shows any failure
	id := n.public().ID
	var conn *tls.Conn
	n.Await(peer.Name+" is let in", func() bool { // a busy machine can make a handshake too slow
		conn = tls.Client(n.dial("tcp", address), &tls.Config{
			Certificates:       []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}},
			NextProtos:         []string{fmt.Sprintf("keelstone/%d/%x", wire.Version, id[:])},
			InsecureSkipVerify: true,
		})
		_, err := conn.Write([]byte{byte(wire.Control)})
		if err == nil {
			_, err = conn.Read(make([]byte, 1))
		}
		if err != nil {
			conn.Close()
		}
		return err == nil
	})
	return conn
}

func postHead(path, headers string) string {
	return "POST " + path + " HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n" + headers + "\r\n\r\n"
}

func pastHTTPLimits(path, body string) map[string]endless {
	return map[string]endless{
		"a path":         {"GET /", "a"},
		"a header":       {"GET / HTTP/1.1\r\nHost: ", "a"},
		"headers":        {"GET / HTTP/1.1\r\n", "a: b\r\n"},
		"a body":         {postHead(path, "Content-Length: 1000000000000"), body},
		"a chunked body": {postHead(path, "Transfer-Encoding: chunked"), fmt.Sprintf("%x\r\n%s\r\n", len(body), body)},
	}
}

func pastClientLimits() map[string]endless {
	var zipped bytes.Buffer
	w := gzip.NewWriter(&zipped)
	_, _ = w.Write(bytes.Repeat([]byte(" "), 16<<20)) // a buffer takes all
	w.Close()
	inputs := pastHTTPLimits(keelstonev1connect.GatewaySpendProcedure, strings.Repeat(" ", 1000))
	inputs["a zipped body"] = endless{postHead(keelstonev1connect.GatewaySpendProcedure, "Content-Encoding: gzip\r\nContent-Length: 1000000000000"), zipped.String()}
	inputs["an HTTP/2 frame"] = endless{"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00", "\xff\xff\xff\x01\x00\x00\x00\x00\x01"}
	inputs["a TLS hello"] = longHello
	upgrade := "GET " + keelstonev1connect.GatewayExchangeProcedure + " HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n" +
		"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Protocol: " + pb.Subprotocol + "\r\n\r\n"
	inputs["a WebSocket message"] = endless{upgrade + "\x82\xff\x00\x00\x01\x00\x00\x00\x00\x00", "\x00"}
	return inputs
}

// longHello announces 16 MiB, and goes on in whole records.
var longHello = endless{"\x16\x03\x01\x00\x04\x01\xff\xff\xff", "\x16\x03\x01\x40\x00" + strings.Repeat("\x00", 16<<10)}

func TestInputPastALimitIsRefusedOnEveryPort(t *testing.T) {
	n := start(t)
	gateway, replicas, certifiers := n.Nodes("gateway")[0], n.Replicas(0), n.Nodes("certifier")
	const memory = "process_resident_memory_bytes"
	for _, node := range []*testnet.Node{gateway, replicas[0], certifiers[0]} {
		var before, after float64
		n.Await("its memory is known", func() bool { before = node.Metric(memory); return before > 0 })
		folder := n.folderOf(node)
		ports := map[string]map[string]endless{
			node.Admin:    pastHTTPLimits("/debug/pprof/symbol", strings.Repeat("0x480000+", 100)),
			folder.Listen: {"junk": {"", "\xff"}, "a TLS hello": longHello},
		}
		if node == gateway {
			ports[folder.ClientListen] = pastClientLimits()
			socket := n.dial("udp", folder.ClientListen)
			for range 100 {
				_, _ = socket.Write(bytes.Repeat([]byte{2}, 9000)) // the spend below shows that the port still serves
			}
			socket.Close()
		}
		for address, inputs := range ports {
			for name, input := range inputs {
				n.requireRefused(node.Name+" at "+address+", "+name, n.dial("tcp", address), input)
			}
		}
		for _, peer := range []*testnet.Node{replicas[1], certifiers[1]} {
			for name, head := range map[string]string{"a head": "\x7f\xff\xff\xff\x00\x00\x00\x00", "a bulk": "\x00\x00\x00\x01\x7f\xff\xff\xff"} {
				n.requireRefused(node.Name+", "+name+" of 2 GiB from "+peer.Name, n.dialAs(peer, folder.Listen), endless{head, "\x00"})
			}
		}
		n.Await("it still answers", func() bool { after = node.Metric(memory); return after > 0 })
		if after > before+mostGrowth {
			t.Errorf("%s grew from %.0f to %.0f bytes", node.Name, before, after)
		}
	}
	n.AwaitReady(n.Nodes("")...)
	n.spend(exitDone, 1, 1)
}

// A gateway's collector leaves room for four times its heap. If strangers' unfinished
// headers counted towards that, the 384 MiB that they may hold would grow to 1.9 GiB.
func TestAFloodOfHeadersWithNoTokenEarnsNoRoomForGarbage(t *testing.T) {
	n := start(t)
	gateway := n.Nodes("gateway")[0]
	address := n.folderOf(gateway).ClientListen
	request := "POST / HTTP/1.1\r\n"
	for i := range 2000 {
		request += fmt.Sprintf("%x:\r\n", i)
	}
	var open []net.Conn
	closeAllBut := func(newest int) {
		for ; len(open) > newest; open = open[1:] {
			_ = open[0].Close()
		}
	}
	defer closeAllBut(0)
	n.Await("the collector to leave the flood less room than calls get", func() bool {
		for range 50 {
			conn := n.dial("tcp", address)
			_, _ = io.WriteString(conn, request) // the gateway may have hung up
			open = append(open, conn)
		}
		closeAllBut(900)
		percent := gateway.Metric("go_gc_gogc_percent")
		return percent > 0 && percent < 400
	})
}
