package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/gorilla/websocket"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/api/keelstone/v1/keelstonev1connect"
)

const (
	rudeClients = 8
	// A client that never reads asks for far more than its socket can buffer.
	unreadBatches, unreadLookups = 20, 1000
)

func init() {
	scenarios["clients-hang-up"] = clientsHangUp
	scenarios["clients-never-read"] = clientsNeverRead
}

// clientsHangUp drops calls and streams at every stage, from half a request to a pending proof.
func clientsHangUp(e *episode) {
	var wg sync.WaitGroup
	defer wg.Wait()
	for i := range rudeClients {
		url := e.probes.network.Gateways[i%2]
		half, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
		e.must(err)
		fmt.Fprintf(half, "POST %s HTTP/1.1\r\nHost: a\r\nContent-Type: application/json\r\nContent-Length: 400\r\n\r\n{", keelstonev1connect.GatewaySpendProcedure)
		stream := e.openSocket(url)
		var requests pb.ExchangeRequest
		for tag, spend := range e.probes.spends() {
			requests.Requests = append(requests.Requests, &pb.StreamRequest{Tag: uint64(tag), Spend: spend[:]})
		}
		e.must(send(stream, &requests))
		for _, spend := range e.probes.spends() {
			c, patience := e.probes.connect([]string{url}, probeTimeout), time.Duration(e.rng.Int64N(int64(time.Second)))
			wg.Go(func() {
				ctx, cancel := context.WithTimeout(context.Background(), patience)
				defer cancel()
				_, _ = c.Spend(ctx, spend) // whatever comes of it, the read-back will see
				c.Close()
			})
		}
		e.linger(200 * time.Millisecond)
		half.Close()
		stream.Close()
	}
}

// clientsNeverRead leaves answers piling up on each gateway. Others must not be held up.
func clientsNeverRead(e *episode) {
	for _, url := range e.probes.network.Gateways {
		stream := e.openSocket(url)
		defer stream.Close()
		for range unreadBatches {
			var requests pb.ExchangeRequest
			for tag := range uint64(unreadLookups) {
				id := make([]byte, 32)
				rand.Read(id)
				requests.Requests = append(requests.Requests, &pb.StreamRequest{Tag: tag, StateId: id})
			}
			if send(stream, &requests) != nil {
				break // the gateway may stop reading too, or hang up
			}
		}
	}
	e.progress()
	e.probes.certify(true)
}

func (e *episode) openSocket(url string) *websocket.Conn {
	dialer := websocket.Dialer{Subprotocols: []string{pb.Subprotocol}, HandshakeTimeout: e.Patience}
	conn, response, err := dialer.Dial("ws"+strings.TrimPrefix(url, "http")+keelstonev1connect.GatewayExchangeProcedure, nil)
	e.must(err)
	response.Body.Close()
	return conn
}

func send(conn *websocket.Conn, requests *pb.ExchangeRequest) error {
	message, err := requests.MarshalVT()
	if err == nil {
		err = conn.SetWriteDeadline(time.Now().Add(probeTimeout))
	}
	if err != nil {
		return err
	}
	return conn.WriteMessage(websocket.BinaryMessage, message)
}
