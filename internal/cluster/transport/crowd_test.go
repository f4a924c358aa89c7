package transport

import (
	"context"
	"testing"
	"testing/synctest"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

func TestManyGatewaysLeaveRoomInALoopForOtherPeers(t *testing.T) {
	c := newCluster(t)
	config := c.config(leader)
	synctest.Test(t, func(t *testing.T) {
		const gateways = 200
		runner, taken, each := loop.NewRunner(nil), 0, allowances[roster.Gateway].backlogMessages
		tr := c.open(config)
		defer tr.Close()
		tr.receiver = Receiver{Deliver: func(roster.Node, any) { taken++ }, Post: runner.Post}
		deliver := func(role roster.Role, count int) {
			for range count {
				tr.deliver(roster.Node{Role: role}, &wire.Status{}, func() {})
			}
		}
		for range gateways {
			go deliver(roster.Gateway, each)
		}
		synctest.Wait()
		queued, others := make(chan struct{}), 9*allowances[roster.Aggregator].backlogMessages
		go func() {
			deliver(roster.Aggregator, others)
			close(queued)
		}()
		synctest.Wait()
		select {
		case <-queued:
		default:
			t.Error("other peers' messages found no room")
		}
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go runner.Run(ctx) //nolint:errcheck // nothing fails it
		synctest.Wait()
		if taken != gateways*each+others {
			t.Errorf("only %d messages were taken", taken)
		}
	})
}
