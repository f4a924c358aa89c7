package gateway_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
)

func TestManyWatchersAllGetARoundThatTheGatewayMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 1)
		n.Certify()
		n.Certify()
		n.Start(0, gateway.Config{})
		lose[wire.Rounds](n) // so that they all wait at once
		var watchers sync.WaitGroup
		from, rpc := uint64(1), rpcClient(overHTTP2(n.Dial), "")
		for range 300 {
			watchers.Go(func() {
				stream, err := rpc.WatchRounds(t.Context(), &pb.WatchRoundsRequest{From: &from})
				if err != nil {
					t.Error(err)
					return
				}
				defer stream.Close()
				if !stream.Receive() {
					t.Error(stream.Err())
				}
			})
		}
		time.Sleep(moment)
		heal(n)
		watchers.Wait()
	})
}
